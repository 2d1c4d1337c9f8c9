# client13-2: one crash ended a mount whose named site or gateway had gone

**Found by** an independent model-run test.

**Showed as** ENOTCONN for every job on the host, after a SIGKILL of the serving process of a mount that had long continued on another
server.

**Cause.** Every start treated a `--site` or `--gateway` that the list lacks as the user's mistake, also the supervisor's restart.

**Fix.** A restart drops such a first choice, unless the mount has `--no-failover`. A new mount and a takeover still refuse it.

**Cost.** The mount does not return to that server if it comes back.

**Test.** `test_mount_survives_a_crash_after_its_named_site_has_dropped_the_channel`.
