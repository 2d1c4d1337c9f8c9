# admin-12: the only running gateway can be drained and removed (open)

- **Found by:** an independent model-run test.
- **Symptom:** Hosts got EIO after `node remove` of a drained gateway that was still serving them all. `node drain` also accepted the last gateway
  within 3 s of the other's planned stop, and a drain cannot be undone.
- **Cause:** `IsOnlyRunningNodeOfKind` exempts a draining node, ignores maintenance, and uses `is_live`, which lags.
- **Possible fix:** Require another gateway that answers now and is not in maintenance, whatever the state of the one that leaves. None has been
  tried.
- **Test:** The expected failure is `test_removal_of_a_drained_gateway_is_refused_if_no_other_runs`.
