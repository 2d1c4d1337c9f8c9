# branch-1: a commit changed a directory's entries and not its inode

- **Found by:** an independent model-run test.
- **Symptom:** After `mkdir props; mv chair props/` and a rename in `chair/textures` in one transaction, hosts kept the old listing, and `--only`
  released the old names, or a corrupt map.
- **Cause:** The merge skips a directory that another has moved out of the transaction's tree. It walked the live parents, which were half merged, so
  `textures` seemed to be outside.
- **Fix:** It walks the parents that the merge will leave, as the validation does. A partial release also compares the entries of every directory at
  its paths, whatever its version says, so it is right after an old commit too.
- **Cost:** The merge rule needs feature version 6. `--only` reads the entries at its paths twice.
- **Test:** `CommitChangesADirectoryBelowOneThatItHasMovedIntoANewOne`.
- **What failed:** Deleting the skip was proposed. A transaction under a path grant could then have set the times of a directory that had left the
  grant.
