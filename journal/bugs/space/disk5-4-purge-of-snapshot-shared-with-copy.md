# disk5-4: full stores purge a deleted snapshot whose data a copy shares

**Found by** an independent model-run test of full disks.

**Showed as** a failed `snapshot restore` after `cp original copy; rm original` and full stores. The purge had freed nothing.

**Cause.** The scan compared a snapshot's chunk only with the live chunk of the same inode and offset.

**Fix.** The scan adds up each object's references from the deleted snapshots. It selects them only if the remaining references
would be fewer than the object's bytes, which is how compaction recognizes garbage.

**Cost.** The scan tracks 65,536 shared objects. Beyond that, and for an object that already has garbage, it still purges.

**Test.** `test_full_stores_keep_a_deleted_snapshot_whose_data_a_copy_shares`, and its opposite
`test_full_stores_purge_a_deleted_snapshot_that_has_both_a_file_and_its_copy`.
