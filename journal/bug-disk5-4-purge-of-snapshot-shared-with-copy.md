# disk5-4: full stores purge a deleted snapshot whose data a copy shares (open)

**Found by** an independent model-run test of full disks.

**Showed as** a failed `snapshot restore` after `cp original copy; rm original` and full stores. The purge had freed nothing.

**Cause.** `HasBytesThatAreNotLive` compares a snapshot's chunk only with the live chunk of the same inode and offset.

**Tried.** No fix has been attempted, for lack of time. The scan would have to compare each object's references from the deleted snapshots
with all of its references. A mistake there would keep snapshots that do hold space, and fail writes instead.

**Test.** `test_full_stores_keep_a_deleted_snapshot_whose_data_a_copy_shares` (expected failure).
