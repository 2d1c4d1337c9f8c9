# disk5-2: on full meta disks, a deleted snapshot keeps its space for a day

**Found by** an independent model-run test of full disks.

**Showed as** ENOSPC in the whole cell after the files and their snapshot had been deleted. `snapshot delete --purge` ended it.

**Cause.** `Compactor::Run` purges deleted snapshots early only for full stores, and only those that hold chunk data.

**Fix.** When a quorum's space has been low for 15 s with nothing left to reclaim, the leader purges the oldest deleted snapshots
of the volumes in which those have at least 4 MiB of records of their own, and then waits again.

**Cost.** A purge cannot be undone, and does not end a shortage that another program causes.

**Still open.** The purge did not free disks with 24 MiB left on which 90 MB of xattrs had just been deleted under the snapshot. Freeing those
inodes copies their records to the history in one burst. RocksDB must flush that before the later deletions, and has no room for it. Reclamation
would have to wait for checkpoints, which has not been attempted.

**Test.** `test_deleting_a_snapshot_frees_full_disks`. `test_deleting_files_of_a_snapshot_frees_disks_that_have_no_headroom` is the expected failure.
