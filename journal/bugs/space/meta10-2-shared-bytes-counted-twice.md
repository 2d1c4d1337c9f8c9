# meta10-2: full stores purge deleted snapshots of a file that was appended to and copied

**Found by** an independent model-run test of the fix of core9-3.

**Showed as** the early purge of two deleted snapshots, although a live copy had all their bytes.

**Cause.** `CountChunkBytes` adds an extent for each version that has it, but a run of versions holds one reference.

**Fix.** None has been attempted. It must count an extent once for a run, and still attribute it to each of the run's snapshots.
By reading, full meta disks likewise count records that a snapshot shares with smaller deleted neighbours.

**Test.** The expected failure is `test_full_stores_keep_deleted_snapshots_of_a_growing_file_that_was_copied`.

**Since 0.5** nothing is purged early. This was the eighth bug of the estimate of which purge frees space, and a wrong estimate cannot be
undone. Writes fail with ENOSPC, and `status` names the deleted snapshots (`test_snapshot_purges.py`).
