# `node drain` and `node remove` accepted the only site

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** no server was left for the release mounts.
- **Cause:** only the last gateway had a check.
- **Fix:** both commands refuse the only running site while a channel exists. A site that is down can still be removed.
- **Test:** `test_only_site_is_not_removed_while_it_serves_a_channel`.
