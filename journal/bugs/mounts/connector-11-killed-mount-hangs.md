# A mount whose two processes were killed hung instead of ending

Found by an independent model-run test of the connectors.

Cause: As in bug-connector-13.

Fix: The same watchdog. Still open: SIGKILL of the watchdog too, as for a whole control group. Only a running process can
abort a connection, so that needs `umount -f`. The kernel's own request timeout (Linux 6.15) was rejected: it aborts the
connection for any long request, also for a lock wait or an outage with `--io-timeout 0`.

Test: `test_mount_ends_while_notification_writes_dirty_pages`.

In Linux 6.12, a notification that drops a dirty page waits uninterruptibly for its WRITE (`fs/fuse/file.c:2559`). Its `write` holds the device open, and
the kernel aborts a connection only at the release of its last device (`fs/fuse/dev.c:2373`). Saving the pages first only narrows that: a store can
dirty one again.

**In 0.5** the mount drops no dirty page unless it has lost a cache lock. What remains is a notification that waits for a page whose READ
is still queued. So the watchdog stays. The test is now `test_mount_ends_while_a_notification_waits_for_a_page`.

The old strict expected failure passed by chance. The first guess was that background write-back had cleaned the pages, but `cachestat` showed 63
of 64 still dirty in runs that passed. The notification's stack on Linux 7.3 has `invalidate_inode_pages2_range_killable`: that kernel can end the
wait at SIGKILL, and then aborts the connection. On a loaded machine the old test passed in every run that reached its kill. Why it had mostly hung on an idle one was not
traced. So the expected failure now runs only on Linux 6.1, with a READ that is certain to be queued, and so does a case for the watchdog.
