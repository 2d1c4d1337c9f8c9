# release3-4: `release exec` discards a SIGCONT

**Found by** an independent model-run test of the fixes of releases.

**Showed as** a job that stayed stopped after SIGTSTP and SIGCONT within microseconds.

**Cause.** The fix of release-16 consumed SIGTSTP and raised it again, which discards a pending SIGCONT.

**Fix.** The signal stays pending until it is unblocked. Its origin is then unknown, so a command can get the SIGTSTP of a
terminal twice.

**Test.** `test_job_continues_if_sigcont_closely_follows_sigtstp`.
