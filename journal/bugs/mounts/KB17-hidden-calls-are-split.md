# Hidden calls are split before Linux 6.13

It is a known issue, and open.

A request holds at most 256 pages there, and neither `fuse_read_in` nor `fuse_write_in` has the length of the call or marks its
last part. Only `/proc` shows that, and not for asynchronous calls or other users' processes. Nothing new was tried: see
`old-kernels.md`.

Test: an expected failure in `test_mount_kernel_limits.py`.

In Linux 6.12, the limit is the constant `FUSE_MAX_MAX_PAGES` (`fs/fuse/fuse_i.h:39`), and `fuse_direct_io` waits for the reply to
a synchronous part before it sends the next. So the mount cannot hold a part back to see whether another follows.
