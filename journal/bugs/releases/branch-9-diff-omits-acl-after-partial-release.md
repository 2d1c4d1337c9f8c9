# branch-9: a diff omitted a directory's ACL after a partial release

- **Found by:** an independent model-run test.
- **Symptom:** `release diff` said "No differences".
- **Cause:** A partial release gives a directory the source's change time with the base's xattrs, and xattrs were compared only if the times differed.
- **Fix:** They are also compared if the content versions differ.
- **Cost:** A few more queries for such directories.
- **Test:** `test_diff_has_the_xattr_of_a_directory_to_which_a_partial_release_has_added`.
