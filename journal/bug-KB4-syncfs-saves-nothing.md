# syncfs saves nothing with --write-back

Known before this round; an independent model-run test reproduced it. It is open.

`fuse_sync_fs` returns 0 without a request unless `fc->sync_fs` is set, which in Linux 6.12 only virtiofs does. The only request
that `syncfs` causes is the write-back of dirty pages and inodes, and these handles have neither. The mount already answers
SYNCFS on a kernel that offers it.

Test: an expected failure in `test_mount_kernel_limits.py`.

In Linux 6.12, the test is at `fs/fuse/inode.c:730`, and the only assignment of true at `fs/fuse/virtio_fs.c:1789`.
