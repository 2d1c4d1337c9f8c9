# core3-2: `gc` purges deleted snapshots before the upgrade

**Found by** an independent model-run test of the fixes of maps.

**Showed as** a snapshot that could not be restored after a plain `gc` against a leader of 0.3.

**Cause.** That leader ignores the field that keeps them.

**Fix.** Until feature version 4, `gc` skips a shard that has deleted snapshots, and says so, unless it is told to purge them.

**Test.** `test_gc_risks_no_deleted_snapshot_before_the_upgrade`.
