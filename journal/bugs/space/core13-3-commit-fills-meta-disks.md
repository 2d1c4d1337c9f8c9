# core13-3, core13-6: a commit or a revert filled the meta disks for good

- **Found by:** an independent model-run test.
- **Symptom:** After one large commit or revert on a healthy cluster, every write of the cell got `ENOSPC`, and no deletion, purge or restart freed
  the disks.
- **Cause:** Both write their records a second time, and neither looked at the space. A checkpoint that does not fit blocks the deletions behind it.
- **Fix:** The leader estimates the bytes first. From 4 MiB on, it refuses unless a majority of the members that answer have them above their
  headroom. One that has begun pauses while space is low, which covers several at once. Deleting a branch's records as they are merged would not help,
  because the store frees them only in a later compaction.
- **Cost:** Each commit reads its branch once more, and a large one asks the members. The refusal of a commit needs feature version 6; a mount of 0.5
  words it as an exceeded quota. The estimate of a revert samples record sizes. The flattening of a clone still has no check.
- **Test:** `MergeSpaceTest`. No test covers the pause.
