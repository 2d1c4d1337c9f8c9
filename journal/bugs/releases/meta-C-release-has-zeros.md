# meta-C: a release has zeros for file data

**Found by** an independent model-run test of the meta servers.

**Showed as** zeros in a published release of a large map, with no fault.

**Cause and first fix:** [meta-A](../servers/meta-A-move-drops-records.md).

**Check.** A site adds up the balance of each difference that it applies, and refuses a snapshot unless that is 0. If the
difference came from the shard, it tries the whole map next, because its base may be the damaged one.

**Repair.** The balance misses a skipped overwrite of equal size, so it cannot clear the maps of 0.2 and 0.3. Discarding them at the
upgrade would have stopped all sites at once. Instead each site compares its maps with the shard's in the background, and discards
them only if one differs (`MapVerifier`).

**Cost.** After the upgrade each site reads its maps from the shards once, and is no source for its peers until then.

**Tests.** `MapCheckerTest.SiteRefuses*`, `DamagedMapTest.SiteStagesADamagedMapAgainAfterTheUpgrade`, and
`test_move_release_and_raft_snapshot_of_a_large_map_are_whole`.
