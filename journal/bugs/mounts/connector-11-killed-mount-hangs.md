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
