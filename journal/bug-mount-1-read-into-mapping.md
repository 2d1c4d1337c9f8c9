# A read into a shared mapping left zero pages

An independent model-run test of the mount found it with one process and no fault.

The kernel pins a direct read's buffer. An invalidation removes pinned pages all the same, so the reply filled orphans. The poll
invalidated the file because it took the host's own truncation for another host's change.

A watch (bug-KB12) now tells own changes from others', and `FUSE_CAP_AUTO_INVAL_DATA` is gone, so one host alone drops pages only
for locks, `utimes`, `SEEK_DATA` and evictions. For the remaining drops, `PinnedPages` refuses with EINTR a read whose buffer may
lie in the dropped file. Holding drops back cannot work, because no request shows when pages are pinned. A read from another
mount, one by a process that `/proc` hides, and the kernel's own drop in `mmap` cannot be seen. Cost: after a drop, each reading
thread's `maps` is read once.

Tests: `test_read_into_a_mapping_is_saved_although_its_pages_are_dropped` and `test_own_changes_and_stat_drop_no_pages` in
`test_mount_kernel_state.py`.

In Linux 6.12, `fuse_file_mmap` calls `invalidate_inode_pages2` for every direct handle and sends no request, and that function
ignores references to a page. See also bug-client4-2.

A later independent test measured the loss beside this host's write to the same page: about 10% of such reads with
`--write-back` and a write every 2 ms.
