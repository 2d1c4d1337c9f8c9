# admin-18: maintenance can leave only a fenced gateway (open)

- **Found by:** an independent model-run test.
- **Symptom:** With one of two gateways fenced, `maintenance begin` accepted the other. All writes then got EIO, while `status` called the cluster
  healthy.
- **Cause:** `CheckMaintenance` and `ShouldHandOver` count a fenced gateway as serving, and `CheckGateways` one in maintenance.
- **Possible fix:** Let all three use one definition of a gateway that accepts writes. None has been tried.
- **Test:** The expected failure is `test_maintenance_of_the_only_unfenced_gateway_is_refused`.
