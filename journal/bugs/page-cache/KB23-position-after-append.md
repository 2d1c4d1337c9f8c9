# The position after O_APPEND was wrong

It was a known issue, which an independent model-run test reproduced.

Cause: The kernel adds the written length to its own size, and `fuse_write_out` has no offset.

Fix: The content of a file that is open for reading (bug-KB12) or with `O_APPEND` is watched, so another host's change returns only once the
kernel has the new size. Any other descriptor gets that watch with its first append.

Cost: An append waits for the other hosts that have the file open for appending, and up to 0.8 s once for a stopped one. In two runs on a loaded machine, four mounts
with open descriptors made 216 and 217 appends per second instead of 337 and 336. A host that appends alone keeps its watch: 88 and 90 against 100 and 90.

Still open: appends at the same time, and a descriptor without `O_APPEND` at its `open`, for its first append. The kernel reports no `F_SETFL`.
Only a watch for every write-only descriptor would cover the latter; that was not built.

Tests: `test_position_*` in `test_mount_kernel_state.py`, and an expected failure in `test_mount_kernel_limits.py`.

In Linux 6.12, `generic_write_checks_count` sets the position from `i_size_read` before any request (`fs/read_write.c:1777`), and
the direct path sends no GETATTR first. The mount cannot have the call restarted either: `fuse_dev_do_write` rejects ERESTARTSYS
(`fs/fuse/dev.c:2038`).
