# A killed child's empty output was released if its log had the same inode number

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** the child's standard error was in another volume, and its empty standard output had no mark.
- **Cause:** the exemption of standard errors compared the inode number, and accepted any FUSE mount.
- **Fix:** it compares the device number too. It costs nothing.
- **Test:** `test_killed_child_marks_an_empty_file_whose_inode_number_its_log_has_in_another_volume`.
