# An export of 0.3 becomes read-only without a fence

- **Found by:** an independent model-run test of fencing. It is the cost of the fix of connector-2.
- **Symptom:** After an exclusive export has ended and the volume has moved, a new export of 0.3 gets EPERM once its session expires.
- **Cause:** Such a host sends only session ids, which are ordered within one shard, so ids of another shard count as fenced.
  So did a full list of 16 ids, which may have dropped one from before the fence.
- **Fix:** For each shard, the volume keeps the first session since the fence, and the last one that has continued a fenced
  session. A full list is unfenced if one of its ids follows the latter.
- **Cost:** Two ids for each shard that the volume has visited. A 16th expiry still fences if a fenced host has opened a
  session after all 16.
- **Test:** `test_export_that_began_after_the_fence_stays_writable`, `SessionOfAnEarlierReleaseKeepsItsFenceOrItsRightThroughManyExpiries`.
