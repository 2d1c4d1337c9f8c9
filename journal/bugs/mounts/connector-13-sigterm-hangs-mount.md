# SIGTERM could hang a mount and its users

Found by an independent model-run test of the connectors, with SQLite in WAL mode.

Cause: A notification waited in the kernel for the WRITE of a dirty page, which nobody read any more. Its thread has a
descriptor of the device, so the kernel did not abort the connection.

Fix: A watchdog process answers all requests with ENOTCONN once no server or supervisor has the device, until their last
thread has gone. It costs one idle process per mount. Writing the pages before each notification was rejected, because they
can become dirty again.

Test: `test_mount_ends_while_notification_writes_dirty_pages`.
