# store3-4: full stores purge snapshots that hold no space

**Found by** an independent model-run test of the fixes of placement and space.

**Showed as** a lost snapshot that shared all its data with the live volume, and no log line.

**Cause.** The fix of KB37 purged first, and measured afterwards.

**Fix.** It skips volumes whose snapshots keep no bytes of their own, and logs each purge with its volume.

**Test.** `test_full_stores_keep_a_deleted_snapshot_without_data_of_its_own`.

**Since 0.5** nothing is purged automatically, so that test is gone. `test_full_stores_keep_a_deleted_snapshot_until_it_is_purged` checks it.
