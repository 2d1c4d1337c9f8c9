# `release warm` aborted on a very deep tree

- **Found by:** an independent model-run test of the releases.
- **Symptom:** It aborted on a tree of 12,000 levels.
- **Cause:** The iterator keeps the whole path for each level, so its memory is quadratic in the depth.
- **Fix:** A path of PATH_MAX bytes, which it could not open anyway, is an error.
- **Cost:** None.
- **Test:** `test_warm_reports_tree_that_exceeds_path_limit`.
