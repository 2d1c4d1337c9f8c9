# Several kinds of killed writer left no mark

- **Found by:** known from reading; shown by an independent model-run test of the known issues.
- **Symptom:** a release had the partial file of a child that was killed before its first write, of a writer that
  handled SIGTERM, of a writer that the mount could not inspect, and of a crashed SMB application.
- **Cause:** the mount counted only processes that had written, and only a signal in their exit status, which needs the
  ptrace permission and a process id.
- **Fix:** see "Killed writers" in `docs/releases.md`. The flag PF_SIGNALED needs no permission. Outside the PID
  namespace, the fatal signal is still pending during the exit, so the kernel follows the FLUSH with an INTERRUPT.
  Marking every failing exit or every hidden writer was rejected, because `grep > file` and all programs beside a
  container would block publishes. Open: a handler that closes the file, a crashed SMB application (its CLOSE has only a
  flag and a file id), and a hidden writer whose signal dumps core send exactly what a finished program sends.
- **Cost:** some whole files are marked; the entries of copy3-3 and copy3-4 narrow these rules, and list what remains.
  A hidden close of a changed file takes 10 ms more.
- **Test:** the tests of killed children, signal handlers and hidden writers in
  `tests/integration/test_interrupted_writers.py`. The open cases are expected failures there and in `test_samba.py`.
- **Expected failure:** `tests/integration/test_known_issues_releases.py` has four more open cases: a handler that exits
  with 0, a handled signal of a writer that the mount may not trace, a hidden writer that has only a mapping, and a
  killed child after a restart of the mount.
