# meta10-3: a damaged replica replaces the last whole map

**Found by** an independent model-run test of the fix of core9-1.

**Showed as** the loss of about 2,800 of 3,200 xattrs before `cluster upgrade`, with a replica that 0.3 had damaged and a full
disk.

**Cause.** Replicas that know that they lack records counted as copies when a follower deleted its map, and such a leader sent
snapshots to a follower with a full disk.

**Fix.** Neither happens now. That is only a part: the original case still fails. A follower that falls behind the log of a
damaged leader still gets its snapshot, because that follower's whole map is outdated, and nothing can merge the two. A damaged
follower whose disk is nearly full still counts as a copy, because a response does not say why its sender is unfit.

**Test.** `StoreThatLacksRecordsMakesNoOtherRedundant` and `LeaderThatLacksRecordsSendsNoSnapshotToAFullDisk`. The expected
failures are `test_damaged_replica_does_not_replace_the_last_whole_map` and
`StoreThatLacksRecordsOnAFullDiskMakesNoOtherRedundant`.

**Closed in 0.5** ([old versions](../../old-versions.md)). A damaged leader commits nothing for hosts, so no follower falls behind it, and the
comparison begins at the start. A damaged follower reports no lack of space, so it counts as no copy.
Tests: `DamagedLeaderServesNothingUntilTheWholeReplicaReturns`, `StoreThatLacksRecordsOnAFullDiskMakesNoOtherRedundant`.
