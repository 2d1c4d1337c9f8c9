# core4-5: no deleted snapshot is purged for another shard while a store is down

**Found by** an independent model-run test of the core.

**Showed as** ENOSPC while a deleted snapshot held 72% of the stores, one of which was dead and replaced.

**Cause.** The fix of store3-3 required a report of every active store.

**Fix.** Only members of placement groups count, and those of one failure domain may be silent: it cannot take a write alone.

**Test.** `test_deleted_snapshot_is_purged_for_another_shard_while_a_store_is_down`.
