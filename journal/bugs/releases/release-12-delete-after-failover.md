# `release delete` took a mounted channel after a failover

- **Found by:** an independent model-run test of the releases.
- **Symptom:** It succeeded without `--force` until the next report of a host.
- **Cause:** A new leader knows no sessions, and reported that as none.
- **Fix:** The overview says that the count is a lower bound, and the command waits until a host reports or the
  inherited sessions have expired.
- **Cost:** Deleting an unmounted channel waits until the leader has led for 60 s.
- **Test:** `test_delete_refuses_mounted_channel_after_catalog_failover`.
