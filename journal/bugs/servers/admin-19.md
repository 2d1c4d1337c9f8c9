# admin-19: maintenance counts a full store toward a write quorum (open)

- **Found by:** an independent model-run test.
- **Symptom:** With one of three stores full, `maintenance begin` accepted another. After its stop all writes failed, with EIO instead of ENOSPC.
- **Cause:** `CheckMaintenance` ignores `is_disk_unwritable`, which the diagnosis of `status` uses.
- **Possible fix:** Count such a store as an outage. None has been tried.
- **Test:** The expected failure is `test_maintenance_of_a_store_is_refused_if_another_of_three_is_full`.
