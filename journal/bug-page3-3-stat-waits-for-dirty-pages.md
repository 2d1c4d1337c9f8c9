# stat of a file with a dirty mapping waits for one commit per page (open)

An independent model-run test of the page cache found it: 15 s for 16 MiB, after another host's `touch`, after an own write on a
polling mount, and after the loss of a watch.

`PageCache::Synchronize` holds the file's lock during a drop, in which the kernel writes each dirty page and waits for its reply.

The fix of page3-2 avoids the drop if only this host has committed. Otherwise it remains. No notification writes pages in bulk, so
the mount would have to open the file through itself and call `sync_file_range`; that was not built. Advancing `page_version`
under a watch would be wrong, because an answer can have another host's change before its revocation arrives.

Tests in `test_mount_polling.py`: `test_own_write_and_stat_keep_the_pages_of_an_existing_file`, and
`test_stat_after_a_remote_change_saves_dirty_pages_in_few_commits`, which is expected to fail.

In Linux 6.12, `fuse_launder_folio` waits for each page's reply. Saving the pages first from `FUSE_NOTIFY_RETRIEVE` was rejected by
reading: older kernels also return a page whose read is in progress, and its undefined bytes would be stored as changes.
