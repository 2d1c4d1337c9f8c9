# umount in an outage leaves both processes (open)

Found by an independent model-run test of mounts, with `--write-back --io-timeout 0`.

Cause: The server waits until it has saved the buffered writes.

Fix: None. A timeout would drop data that the options ask to keep.

Test: `test_processes_exit_after_unmount_in_outage`.
