# export-18: `rowan-failover` killed a healthy server during a long revert

- **Found by:** an independent model-run test.
- **How it showed:** After 30 s of a revert of a million files, the server got SIGKILL, and its clients lost their locks.
- **Cause:** The probe was a change of the lock file's times, and changes wait for a revert.
- **Fix:** The probe only asks the mount whether the lock is lost, and reads the usage. My first probe committed a `NoOperation`, which a revert holds too. Its timeout now follows the uptime instead of the wall clock.
- **Cost:** A lost lock is noticed at the session's next renewal, so up to 6 s later. The mount refuses changes meanwhile, as before.
- **Test:** `test_probe_commits_nothing_that_a_revert_would_delay`.
