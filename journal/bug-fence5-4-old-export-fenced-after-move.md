# An export of 0.3 becomes read-only without a fence (open)

- **Found by:** an independent model-run test of fencing. It is the cost of the fix of connector-2.
- **Symptom:** After an exclusive export has ended and the volume has moved, a new export of 0.3 gets EPERM once its session expires.
- **Cause:** Such a host sends only session ids, which are ordered within one shard, so ids of another shard count as fenced.
- **Fix:** None was attempted. The shard would have to store the first id that it could issue after the volume's arrival.
  Undoing the cause would let a fenced writer overwrite its successor's data, which is worse.
- **Test:** `test_export_that_began_after_the_fence_stays_writable` in `tests/upgrade/check_known_issues.py` is expected to fail.
