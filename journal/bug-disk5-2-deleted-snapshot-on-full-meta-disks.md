# disk5-2: on full meta disks, a deleted snapshot keeps its space for a day (open)

**Found by** an independent model-run test of full disks.

**Showed as** ENOSPC in the whole cell after the files and their snapshot had been deleted. `snapshot delete --purge` ended it.

**Cause.** `Compactor::Run` purges deleted snapshots early only for full stores, and only those that hold chunk data.

**Tried.** No fix has been attempted, for lack of time. The purge would have to run while a quorum's space stays low, and select
snapshots by their records. Another program can fill a disk for a moment, and a purge cannot be undone, so this needs a test of
whether the purge would end the shortage.

**Test.** `test_deleting_a_snapshot_frees_full_disks` (expected failure).
