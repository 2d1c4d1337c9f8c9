# branch-10: a clone got the content of an older clone

- **Found by:** an independent model-run test.
- **Symptom:** `volume clone` succeeded although its source had been purged while it waited.
- **Cause:** A purged source that has clones is reverted to their newest snapshot, and the delayed command cloned that.
- **Fix:** The shard records the purge, and refuses new clones.
- **Cost:** Feature version 6.
- **Test:** `PurgedSourceGetsNoNewClone`.
