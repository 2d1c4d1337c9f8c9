# A site served a damaged map as verified if the shard's was damaged too

- **Found by:** a model-run review of the fix of core3-1.
- **Symptom:** zeros in a release, also in each later one that the site staged on that map.
- **Cause:** the site kept its map for a damaged shard's without checking its own.
- **Fix:** it then computes the balance of each inode, and answers with an error for those that lack records, also in later maps.
  Discarding the maps would make the whole release unreadable, because it cannot be staged again.
- **Cost:** while it has such a map, a site reads each new map of that volume in full, and compares all maps after each restart.
- **Limit:** the host gets EIO even if another site has the records. A read through a gateway still sees the shard's map.
- **Test:** `SiteRefusesOnlyTheDamagedFilesIfEveryReplicaIsDamagedToo`.
- **Expected failure:** `GatewayRefusesADamagedFileIfEveryReplicaIsDamaged`. No fix has been attempted for gateways.
