# A second signal hid the one that `sigwait` had received

- **Found by:** an independent model-run test of the earlier fixes of marks, drains and moved directories.
- **Symptom:** after Ctrl-C twice, a writer closed its partial file and exited with 1, and the file was released.
- **Cause:** any pending signal made the mount ignore all queued ones.
- **Fix:** it ignores only as many of the latest ones as are pending.
- **Test:** `test_exit_status_decides_after_sigwait_or_a_signalfd`.
