# check8-2: 17 files moved out of a failed import refused every partial release

- **Found by:** an independent model-run test. It was a regression of the fix for check3-2.
- **Symptom:** `--only` of an unrelated path was refused.
- **Cause:** Each moved file became a root of the import, and the roots overflowed.
- **Fix:** A file becomes a root only while there are fewer than 16, and the limit is 32. Following no file at all would let `--only library`
  release a failed import after `mv incoming/* library`.
- **Cost:** A later file makes its new directory a root. Not following it was wrong: see [check10-2](check10-2.md).
- **Test:** `FilesMovedOutOfAnImportDoNotRefuseUnrelatedPaths`.
