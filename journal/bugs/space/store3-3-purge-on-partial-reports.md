# store3-3: deleted snapshots are purged in a nearly empty cluster

**Found by** an independent model-run test of the fixes of placement and space.

**Showed as** a purge at 0.4% fill, while only a store with a full disk reported.

**Cause.** The fix of KB37 took the stores without a report for none.

**Fix.** The background purge needs the fill of every active store.

**Test.** `test_outage_beside_a_full_disk_purges_no_snapshot`.

**Since 0.5** nothing is purged automatically, so that test is gone. `test_full_stores_keep_a_deleted_snapshot_until_it_is_purged` checks it.
