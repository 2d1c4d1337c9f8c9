# branch-2: a partial release had a failed import that had been moved

- **Found by:** an independent model-run test.
- **Symptom:** `--only library/chair` released 20 of 50 tiles that were imported to `incoming/chair`.
- **Cause:** The mark had only the path at the import's beginning.
- **Fix:** It also records the inode at the top of the import. A mark without one, from 0.5 or a mirror, refuses every `--only`. Single files that
  somebody moves out of a failed import are not followed.
- **Cost:** Feature version 6; before it, any unfinished import refuses `--only`.
- **Test:** `MarkOfAnImportFollowsItsDirectory`.
