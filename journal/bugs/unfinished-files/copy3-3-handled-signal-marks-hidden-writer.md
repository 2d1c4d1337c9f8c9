# A handled signal during `close` marked the file of a hidden writer

- **Found by:** an independent model-run test of the fixes of unfinished files.
- **Symptom:** with the mount in a PID namespace, a shell with background jobs got 59 to 86 of 100 whole files marked.
- **Cause:** any INTERRUPT within 10 ms of any FLUSH counted as a kill, whoever had written the file.
- **Fix:** `HiddenWriters`. Only a lock owner that has written counts. A late INTERRUPT is a suspicion that a later
  request of that owner refutes, and an owner that has survived one is exempt for 1 s. No exact rule exists:
  `request_wait_answer` sends the same INTERRUPT for every signal, and a dead process's lock owner is reused. Undoing the
  detection was rejected, because a partial file in a release is worse than a refused publish. Open: a handled signal
  during a process's last close, or in the first 0.1 ms of one, still marks the file.
- **Cost:** a suspected file is finished up to 1 s later. A kill is missed if it follows a handled signal within 1 s, or
  if its INTERRUPT is late and a new process writes with the same lock owner within 1 s, or the mount restarts then.
- **Test:** the tests `..._outside_the_pid_namespace...` in `tests/integration/test_interrupted_writers.py`. The open
  case is an expected failure there.
- **No fix is possible** for that case, by Linux 6.12's source. Both a kill and a handled signal give WRITE, FLUSH, INTERRUPT and
  RELEASE. `fuse_flush` sends only the handle and the lock owner, `fuse_force_creds` sets the process id to 0, and the INTERRUPT has
  only the request's id. FLUSH is forced, so `request_wait_answer` waits for its reply in both cases, and the reply's result tells
  nothing. Only the delay of the INTERRUPT differs, and a dying thread that is preempted has any delay.
