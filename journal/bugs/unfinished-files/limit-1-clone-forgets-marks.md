# limit-1: a clone released the unfinished files beyond the 256th

- **Found by:** an independent model-run test.
- **Symptom:** After an import to the clone's root, a publish had 44 partial files.
- **Cause:** The files that the snapshot's list omits hid behind an ordinary import mark of `/`, which any such import ended.
- **Fix:** The clone's background count adds the missing marks, and a placeholder that no import ends blocks publishes until then. The first change
  after `cluster upgrade` starts that search in an old clone. See [bounded lists](../../bounded-lists.md).
- **Cost:** Feature version 6. An old clone with a full list recounts its directories once.
- **Test:** `NoReleaseHasAnUnfinishedFileOrImport`, `CloneFindsAllItsUnfinishedFiles`, `UpgradeFindsTheMarksThatAnOldCloneHasLost`.
