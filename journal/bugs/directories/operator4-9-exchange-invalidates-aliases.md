# An exchange of two names made calls below unrelated moved directories fail

- **Found by:** an independent model-run test of the operator's tools saw EIO for four renames during a drain, beside exchanges.
  Three repetitions of that run gave no EIO, so this cause is the probable one.
- **Cause:** each `RENAME_EXCHANGE` changed the generation of every alias node, upon which the kernel invalidates an inode in use.
  It also cleared the known parents, which gave ESTALE and ELOOP.
- **Fix:** it changes only those of the aliases in its two directories, or in one that shares one of their 1,024 counters.
- **Open:** an exchange between two directories of which one has a known subdirectory still makes the mount forget every
  directory's parent, because the result names only one of the two inodes. A moved directory can then give ESTALE or ELOOP.
- **Test:** the case `exchange` of `test_moved_directory_stays_open_after_unrelated_rename`.
