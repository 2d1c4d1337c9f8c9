# meta-A: a move drops map records

**Found by** an independent model-run test of the meta servers.

**Showed as** 826 of 2,000 files that read as zeros after `volume move`, with no fault and no error.

**Cause.** RocksDB 7.8.3 drops an iterator's error at the first block of a table, skips the rest of that level, and reports
success. For `ScanCached`, an uncached block is such an error. The same cause has meta-B, meta-C, stress-1, stress-2, stress-3
and review-1. The simulator's store has no tables, and no test had a level of several.

**Fix.** Every read sets `ignore_range_deletions`, which avoids the faulty path. Before the freeze, a move now has the target
check its copy, and compares the digest and the defects with the source's of the same moment (`VolumeMover::VerifyCopy`).

| Option for the check | Why not |
|---|---|
| Compare after the freeze | The volume would be unavailable for two scans of its map |
| Keep a running digest in the exporter | A key that is sent again needs its old value, and the digest would come from the suspect scan |
| Keep a digest of the whole store | Each checkpoint would have to read every old value |

**Cost.** A move scans the map once more on each side. The check needs feature version 4.

**Tests.** `ManyTablesTest`, and `test_move_release_and_raft_snapshot_of_a_large_map_are_whole`.
