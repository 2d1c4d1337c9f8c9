# stat of a file with a dirty mapping waited for one commit per page

An independent model-run test of the page cache found it: 15 s for 16 MiB, after another host's `touch`, after an own write on a
polling mount, and after the loss of a watch.

`PageCache::Synchronize` holds the file's lock during a drop, in which the kernel writes each dirty page and waits for its reply.

The fix of page3-2 avoids the drop if only this host has committed. Otherwise, a drop that has been seen to write four pages starts
`syncfs` on the mount point, whose large requests overtake it. No notification writes pages in bulk, and an open of the file itself
would wait for the drop. Saving the pages from `FUSE_NOTIFY_RETRIEVE` was rejected by reading: older kernels also return a page whose
read is in progress.

Cost: the mount's other dirty pages are written early too, and the mount is busy for `umount` until then. A mount whose mount point
is covered or detached still takes one commit per page.

Tests in `test_mount_polling.py`: `test_own_write_and_stat_keep_the_pages_of_an_existing_file` and
`test_stat_after_a_remote_change_saves_dirty_pages_in_few_commits`.
