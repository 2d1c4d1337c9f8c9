# A diff omitted the ACL of a directory

- **Found by:** an independent model-run test of the releases.
- **Symptom:** "No differences." after `setfacl`.
- **Cause:** Directories were compared by mode and owner.
- **Fix:** Their xattrs are compared if the ctime differs.
- **Cost:** Some queries for each such directory.
- **Test:** `test_diff_lists_directory_whose_acl_or_xattr_changed`.
