# The mount missed some signals after which a writer gave up

- **Found by:** an independent model-run test of the mount.
- **Symptom:** a partial file had no mark, although its writer closed it and exited with 143 because of a signal.

| Case | Cause | Fix |
|---|---|---|
| An earlier restart or takeover | The successor did not know the writers | It restores them from the retained state |
| 256 earlier signals of other processes on that CPU | An idle mount never read its rings | It reads them every 100 ms |
| SIGHUP | Only SIGINT and SIGTERM were traced | After SIGHUP, SIGQUIT or SIGXCPU the exit status decides. Exit status 0 never marks, because services close their logs on SIGHUP. |

- **Cost:** a third perf event of 8 KiB for each CPU, and ten wakeups per second.
- **Test:** `test_restarted_mount_notices_the_signal_of_an_earlier_writer`, `test_exit_status_decides_after_a_hangup`,
  `test_earlier_signals_of_other_processes_do_not_hide_that_of_a_writer`.
- **Open,** and not attempted in code:
  - A ring still overflows if 256 signals arrive on one CPU between two reads. Taking the loss for a signal would mark
    the whole files of unrelated programs that fail. Expected failure: the last test above, with a paused mount.
  - `signal:signal_deliver` does not show `sigwait` or a signalfd. Suspecting every process that blocks SIGTERM would
    delay each of its files by 5 s, and mark those that it closes before any failure. The tracepoint
    `signal:signal_generate` is untried; it also shows a signal that stays blocked until the file is whole. Expected failure:
    `test_writer_that_gives_up_after_sigwait_marks_its_file`.
