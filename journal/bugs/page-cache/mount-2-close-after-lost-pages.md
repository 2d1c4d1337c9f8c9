# close succeeded although mapped writes were lost

An independent model-run test of the mount found it with a quota and a second process that closed the file.

`close` tests one error flag per inode, which the first close or direct read by anybody clears.

The mount keeps the error for each writable handle, across restarts, and returns it from every FLUSH. An FSYNC ends it, because
the kernel sends that only after it has reported the error to that handle.

Test: `test_close_reports_lost_mapped_writes_after_another_descriptor_has` in `test_mount_kernel_state.py`.
