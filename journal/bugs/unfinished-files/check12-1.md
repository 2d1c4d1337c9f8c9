# check12-1, check12-2: many files that left a failed import keep its mark and refuse their new directory

These bugs are open. An independent model-run test found them, and they are regressions of the fix for [check10-2](check10-2.md), which stays because a partial import in a release is worse than a refusal.

After 20 files have moved out of a failed import, a successful repetition does not end its mark. If they have moved to `/`, `--only` refuses every path.

The cause: their new directory becomes a root of the import. No fix has been tried. A mark of its own for each moved file would need no root.

Their expected failure is `RepeatedImportEndsItsMarkAfterManyFilesHaveMoved`.
