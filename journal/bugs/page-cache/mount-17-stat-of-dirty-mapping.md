# stat of a file with a dirty mapping blocked uninterruptibly

An independent model-run test of the mount found it: 5 ms per page.

With `FUSE_CAP_AUTO_INVAL_DATA`, the host's own new modification time made the caller of `stat` write back and drop every page.
The capability is gone, and the mount drops pages itself, only for another host's change. A signal ends the wait for that. The
kernel fixes capabilities at the mount, so one that 0.3 has made needs a remount.

Test: `test_own_changes_and_stat_drop_no_pages` in `test_mount_kernel_state.py`.
