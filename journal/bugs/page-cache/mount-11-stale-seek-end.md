# SEEK_END returned an old size

An independent model-run test of the mount found that locked appenders overwrote each other's records after one truncation, or
after a takeover.

SEEK_END returns the size in the kernel, which ignores a GETATTR reply that anything has overtaken. Whenever that size might be
too large, the mount relied on the reply alone.

The kernel now gets the size before the reply: a larger one by notification, a smaller one by a `stat` of the mount itself,
repeated until the kernel has it. If that fails, the seek fails. A mount that can reach the inode neither by handle nor through
`/proc` still depends on the reply, and holds back other replies meanwhile. Cost: one more GETATTR for the first seek after a
truncation.

Tests: `test_seek_to_end_is_current_*` in `test_mount_kernel_state.py`.
