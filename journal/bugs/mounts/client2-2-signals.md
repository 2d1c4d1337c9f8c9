# A stop ended a read, and some fatal signals ended no write

Found by an independent model-run test of the clients.

Cause: The mount took any interrupt for a handled signal, and only SIGKILL for a fatal one.

Fix: It reads which signals the caller handles and ignores. Still open: the signals of a caller outside the PID namespace are
unknown. Failing its changes at any interrupt was rejected, because a SIGCHLD would then lose a write. No exact rule exists:
`request_wait_answer` sends one INTERRUPT for the first signal of any kind, and nothing for a fatal one once the mount has read the
request.

Test: `test_stop_does_not_end_waiting_read`, `test_signal_that_dumps_core_ends_waiting_write` and
`test_sigkill_ends_waiting_write_of_hidden_caller`.

In Linux 6.12, that INTERRUPT is at `fs/fuse/dev.c:440`. After the killable wait at line 445, line 466 waits for the reply without a message.

Since 0.5, a live mount refuses callers outside its PID namespace (KB15), which closes the remaining case.
