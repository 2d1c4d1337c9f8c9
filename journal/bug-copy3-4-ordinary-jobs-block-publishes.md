# Ordinary jobs left `writer-killed` marks

- **Found by:** an independent model-run test of the fixes of unfinished files.
- **Symptom:** publishes failed for the lock file or empty error log of a job that had ended a helper, and for the whole
  log of a failing `gcc`, `make` or script with `trap EXIT`. A process that was killed after `truncate` marked the file.
- **Cause:** every killed holder of an empty file counted as its writer, and so did every failing program that had a
  handler for SIGTERM. `truncate` registered its caller as a writer that no close would ever remove.
- **Fix:** `EmptyFileHolders` exempts standard errors, and SIGTERM if the opener exits with 0; locked files are exempt
  too. Exempting every job that exits with 0 was rejected: a runner that kills its renderer does so too. Open: an empty
  standard output is marked if a helper gets SIGKILL, or gets SIGTERM in a job that fails. So is the log of a failing
  program with a handler. Counting only an exit from inside the handler was tried and withdrawn: a Python or Go writer
  that exits with 1 after SIGTERM then had its partial file released, which is worse than a blocked publish.
- **Cost:** each close of an empty file reads `/proc` on a worker thread.
- **Test:** `test_jobs_that_end_their_helpers_leave_no_mark` and the three tests after it in
  `tests/integration/test_interrupted_writers.py`. Expected to fail: `test_failing_job_with_a_signal_handler_leaves_no_mark`.
