# `release exec` did not pass on all signals

- **Found by:** an independent model-run test of the releases.
- **Symptom:** SIGXCPU killed the job, and SIGCONT was lost.
- **Cause:** A fixed list of signals.
- **Fix:** It passes on every catchable signal but SIGTTIN and SIGTTOU, which the terminal sends to the whole group.
- **Cost:** None.
- **Test:** `test_every_catchable_signal_reaches_command`.
