# The mount missed some signals after which a writer gave up

- **Found by:** an independent model-run test of the mount.
- **Symptom:** a partial file had no mark, although its writer closed it and exited with 143 because of a signal.

| Case | Cause | Fix |
|---|---|---|
| An earlier restart or takeover | The successor did not know the writers | It restores them from the retained state |
| 256 earlier signals of other processes on that CPU | An idle mount never read its rings | It reads them every 100 ms |
| SIGHUP | Only SIGINT and SIGTERM were traced | After SIGHUP, SIGQUIT or SIGXCPU the exit status decides. Exit status 0 never marks, because services close their logs on SIGHUP. |
| 256 signals on one CPU between two reads | The ring dropped the writer's | After a loss the exit status decides, for each writer that has a handler |
| `sigwait` or a signalfd | `signal:signal_deliver` does not show them | `signal:signal_generate` does. The exit status decides, unless the signal is still pending at the close. |

- **Cost:** two more perf events for each CPU, and ten wakeups per second. A file that was open during a loss is finished up to
  5 s later, and marked if its writer fails by then.
- **Test:** `test_restarted_mount_notices_the_signal_of_an_earlier_writer`, `test_exit_status_decides_after_a_hangup`,
  `test_earlier_signals_of_other_processes_do_not_hide_that_of_a_writer`, `test_exit_status_decides_after_sigwait_or_a_signalfd`.
- **Limit:** `signal:signal_generate` runs in the sender, and names the receiving thread only by its id in the host's PID
  namespace. So a mount in another one cannot use it, and a signal for a thread other than the first is missed.
  Both are part of KB16. The expected failure is `test_exit_status_decides_after_sigwait_for_the_signal_of_a_second_thread`.
