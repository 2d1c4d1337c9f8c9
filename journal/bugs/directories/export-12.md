# export-12: a revert does not restore the handle of a directory that was in use at its removal (open)

- **Found by:** an independent model-run test.
- **Symptom:** On the mount that had removed the directory, its old handle gave ESTALE for good, and its new one gave ESTALE on a standby exporter.
- **Cause:** The kernel needs another generation while it has the removed inode, and fuse/device/removed_directories.cc never clears `is_reused`.
- **Possible fix:** Clear it once the kernel has forgotten the removed inode, and accept both generations in a handle. None has been tried.
- **Test:** The expected failure is `test_revert_restores_the_handle_of_a_directory_that_was_in_use_at_its_removal`.
