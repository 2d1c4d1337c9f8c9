# review-6: a stalled state disk hangs a mount at its next log line

**Found by** an independent model-run review of the handling of disk errors.

**Showed as** reads that never ended, whatever `--io-timeout` was, while the state directory's file system was frozen.

**Cause.** The event loop wrote the log file itself.

**Fix.** In a mount or NBD server that runs in the background, a short-lived thread writes the lines. The caller waits for it, so that
a crash loses no line, but for at most 1 s per stall. Beyond 1 MiB of queued text, lines are dropped.

**Cost.** A thread start per line, and a pause of 1 s when a stall begins. Nodes and foreground processes still write their standard error
directly, as does a process that cannot start a thread.

**Test.** `test_mount_logs_an_error_while_its_state_disk_is_frozen`.
