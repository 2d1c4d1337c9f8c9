# Ordinary jobs left `writer-killed` marks

- **Found by:** an independent model-run test of the fixes of unfinished files.
- **Symptom:** publishes failed for the lock file or empty error log of a job that had ended a helper, and for the whole
  log of a failing `gcc`, `make` or script with `trap EXIT`. A process that was killed after `truncate` marked the file.
- **Cause:** every killed holder of an empty file counted as its writer, and so did every failing program that had a
  handler for SIGTERM. `truncate` registered its caller as a writer that no close would ever remove.
- **Fix:** `EmptyFileHolders` exempts standard errors, and SIGTERM if the opener exits with 0; locked files are exempt
  too. Exempting every job that exits with 0 was rejected: a runner that kills its renderer does so too. Open: an empty
  standard output is marked if a helper gets SIGKILL, or gets SIGTERM in a job that fails. Neither can be told
  from a killed renderer that had not written yet.
- **Failing programs:** counting only an exit from inside the handler was tried and withdrawn: a Python or Go writer
  that exits with 1 after SIGTERM then had its partial file released. Now a failure is exempt if `SignalTracer` has
  observed the whole life of the process and no handled signal, routine ones such as SIGCHLD aside. So it still counts
  on a mount that root did not make, for a process that is older than the serving process, and for a JVM that has
  handled SIGSEGV.
- **Cost:** each close of an empty file reads `/proc` on a worker thread.
- **Test:** `test_jobs_that_end_their_helpers_leave_no_mark` and the three tests after it in
  `tests/integration/test_interrupted_writers.py`. `test_failing_job_with_a_signal_handler_is_marked_only_after_a_signal`.
- **Expected failure:** `test_job_that_kills_a_helper_leaves_no_mark_on_its_empty_output`.
- **No fix is possible** for the empty output. In `sh -c 'child & kill -KILL $!; wait' > file`, a helper and a renderer that has not
  written yet make the same system calls until the kill, so no observer can tell them apart.
  `test_killed_child_marks_a_file_that_stays_empty` requires the mark for the latter. The same holds for a program that closes its
  file after a handled SIGTERM: whether it had more to write shows in no call. Without the trace, the kernel keeps no record of a
  signal whose handler has run, so a failure with a handler cannot be told from one after a signal.
