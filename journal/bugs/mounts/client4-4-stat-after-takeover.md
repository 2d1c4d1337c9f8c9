# After a takeover from 0.3, `stat` lost a read into a mapping

Found by an independent model-run test of live mounts: 20 of 500 records were zeros after `read` and `msync` had succeeded.

Cause: The connection keeps `FUSE_CAP_AUTO_INVAL_DATA`, so a reply with a new modification time drops all pages, pinned ones too.
`PinnedPages` knew only the mount's own notifications.

Fix: On such a connection, a read into a mapping waits until the replies with that file's attributes have been applied. It is
refused if there was one, and a page of its buffer has been written back since the thread's previous read or `msync`. Pinning
dirties a page, so every drop involves a write-back. Comparing modification times was rejected, because the kernel may ignore any reply.

Cost: Until the volume is mounted again, such a read can get EINTR beside `stat`. A `stat` from outside the mount's PID namespace
cannot be waited for, and is noticed only by its write-back.

Test: `test_read_into_a_mapping_is_saved_beside_stat_after_a_takeover` in `tests/upgrade`.
