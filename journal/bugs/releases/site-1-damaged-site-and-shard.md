# A site served a damaged map as verified if the shard's was damaged too

- **Found by:** a model-run review of the fix of core3-1.
- **Symptom:** zeros in a release, also in each later one that the site staged on that map.
- **Cause:** the site kept its map for a damaged shard's without checking its own.
- **Fix:** it then computes the balance of each inode, and answers with an error for those that lack records, also in later maps.
  Discarding the maps would make the whole release unreadable, because it cannot be staged again.
- **Cost:** while it has such a map, a site reads each new map of that volume in full, and compares all maps after each restart.
- **Second fix:** any server refuses a read or a search for data whose range has more bytes of holes than the inode's
  counts allow for the whole file. That needs no state and no further record, and covers every file without holes of its own.
- **Limit:** the host gets EIO even if another site has the records. Through a gateway, lost data still reads as zeros if the file's
  own holes are as large as the lost part of the read, or while a large truncation of it is being reclaimed. Mirrors copy it as holes.
- **Test:** `SiteRefusesOnlyTheDamagedFilesIfEveryReplicaIsDamagedToo`, `GatewayRefusesADamagedFileIfEveryReplicaIsDamaged`.
- **Expected failure:** `GatewayRefusesADamagedSparseFileIfEveryReplicaIsDamaged`. It would need a scan of the file's map, or the
  result of the last comparison, which a new leader lacks. Neither has been attempted.

**Closed in 0.5** ([old versions](../../old-versions.md)). The shard marks the incomplete inodes, and mirrors copy the mark.
Tests: `SparseFileNeverReadsAsZerosIfEveryReplicaIsDamaged`, `IncompleteInodesTest`.
