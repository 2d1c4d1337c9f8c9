# check10-2: files that were moved after 15 others escaped a failed import's mark

- **Found by:** an independent model-run test of the fix for [check8-2](check8-2-moved-files-refuse-partial-release.md).
- **Symptom:** `--only library` released 20 of 50 frames.
- **Cause:** That fix ignored later files, on the wrong ground that each is whole. The set of them is not.
- **Fix:** Such a file's new directory becomes a root.
- **Cost:** That directory's other files are refused too, and a repeated import no longer ends the mark while it exists; `--accept` does.
- **Test:** `FilesMovedOutOfAnImportDoNotRefuseUnrelatedPaths`.
