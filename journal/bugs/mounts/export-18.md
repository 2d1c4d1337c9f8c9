# export-18: `rowan-failover` killed a healthy server during a long revert

- **Found by:** an independent model-run test.
- **How it showed:** After 30 s of a revert of a million files, the server got SIGKILL, and its clients lost their locks.
- **Cause:** The probe was a change of the lock file's times, and changes wait for a revert.
- **Fix:** The probe commits a mutation without an effect, which nothing holds, and then asks whether the lock is lost. Its timeout now follows the uptime instead of the wall clock.
- **Cost:** None.
- **Test:** `test_probe_commits_no_change_that_a_revert_would_delay`.
