# branch-2: a partial release had a failed import that had been moved

- **Found by:** an independent model-run test.
- **Symptom:** `--only library/chair` released 20 of 50 tiles that were imported to `incoming/chair`.
- **Cause:** The mark had only the path at the import's beginning.
- **Fix:** It also records the inode at the top of the import. A mark without one, from 0.5 or a mirror, refuses every `--only`. Copies and hard links are not followed.
- **Cost:** Feature version 6; before it, any unfinished import refuses `--only`.
- **Test:** `MarkOfAnImportFollowsItsDirectory`.
- **What failed:** The first fix knew only the top inode, and a later import to the same path still ended the mark (check3-2, check3-3). Now a rename out of the tree
  adds a root, which costs one scan of the import marks for each rename between directories, and no import ends a mark whose directory is elsewhere.
  `PartOfAnImportThatIsMovedAwayStaysUnfinished` tests both.
- **Still open:** `--only` releases a copy or hard link of a failed import. The expected failure is `test_copy_of_a_failed_import_is_refused`.
