# Thousands of mappings were stale for seconds

An independent model-run stress test found it after a revert.

One task polled all files in turn, with a round trip for each. A revert now revokes the watches (bug-KB12), and up to 256 inodes
are refreshed at a time.

Test: `test_revert_refreshes_many_mappings` in `test_mount_kernel_state.py`.
