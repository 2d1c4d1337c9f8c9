# One dirty mapping stopped the refresh of all others

An independent model-run test of the mount found it.

One task polled all files in turn, and waited while the kernel wrote a file's dirty pages one by one. Each inode now has its own
refresh, up to 256 at a time.

Test: `test_dirty_mapping_does_not_delay_the_refresh_of_another_file` in `test_mount_kernel_state.py`.
