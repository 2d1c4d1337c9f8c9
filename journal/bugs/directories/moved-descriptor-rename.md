# A rename of a former parent into a moved directory gets EINVAL (open)

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Another host moves this host's working directory, or one that it has open, out of `a`. Then `mv /volume/a ./b`
  fails with EINVAL, and changes nothing.
- **Cause:** The kernel moves a directory's entry only when a lookup finds it under its new name, and a path that starts at the
  descriptor has no such lookup. `do_renameat2` therefore finds the source above the target, and fails before it sends a RENAME.
- **Not fixed,** and no fix was tried in code. FUSE has no notification that moves an entry, so the mount would have to look up
  the directory's new path through its own mount point.
- **Test:** the expected failure `test_former_parent_can_be_renamed_into_a_moved_directory`.
