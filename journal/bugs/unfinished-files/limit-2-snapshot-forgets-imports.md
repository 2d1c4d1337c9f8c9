# limit-2: a snapshot forgot the failed imports beyond the 256th

- **Found by:** an independent model-run test.
- **Symptom:** `--only` released such an import, and so did a full publish after a revert.
- **Cause:** The planner, reverts, clones and mirrors took the list for complete.
- **Fix:** A list that is full of imports refuses `--only`, and gives its copies the mark `*`, which only `--accept` ends. See [bounded
  lists](../../bounded-lists.md).
- **Cost:** With 256 unfinished imports, `--only` is refused for every path. Reverts and clones need feature version 6.
- **Test:** `NoReleaseHasAnUnfinishedFileOrImport`, `OnlyAnAcceptanceEndsTheMarkOfOmittedImports`.
