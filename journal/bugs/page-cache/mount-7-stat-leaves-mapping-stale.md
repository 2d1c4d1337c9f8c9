# stat did not refresh a mapping

An independent model-run test of the mount found it after a write whose modification time was restored.

The mount left that refresh to the kernel, which compares times and ignores overtaken replies. Every reply now compares
`content_version`, unless the file is watched.

Test: `test_stat_refreshes_a_mapping_whose_modification_time_was_restored` in `test_mount_kernel_state.py`.
