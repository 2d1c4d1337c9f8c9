# An applied call failed with EROFS during a demotion

- **Found by:** an independent model-run test of backups and mirrors.
- **Symptom:** A retry after a lost reply was refused, although its first attempt had committed.
- **Cause:** The check for a read-only volume preceded the deduplication.
- **Fix:** The recorded result comes first. From feature version 4 the refusal is recorded too, so that a delayed
  attempt cannot apply after a promotion. A deleted volume's refusal of a retry is now an unknown outcome.
- **Cost:** None.
- **Test:** `DemotionTest.RetryReturnsTheFirstResult`.
