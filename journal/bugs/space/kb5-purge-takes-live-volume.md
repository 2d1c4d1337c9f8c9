# `delete --purge` took a live volume for an expired one

- **Found by:** the project, as a known issue; an independent model-run test reproduced it.
- **Symptom:** The deleted volume expired, and the command that was meant for it purged its live namesake.
- **Cause:** One command had both meanings.
- **Fix:** `delete --purge` takes only live volumes and snapshots. `volume purge` and the new `snapshot purge` take only
  deleted ones.
- **Cost:** Scripts that purge deleted ones must use those commands.
- **Test:** `test_delete_with_purge_is_no_way_to_purge_a_deleted_volume`, `test_purge_takes_a_deleted_snapshot`.
