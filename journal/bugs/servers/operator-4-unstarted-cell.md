# A cell that never started could not be removed

- **Found by:** an independent model-run test of the operator's commands.
- **Symptom:** After `node add` with wrong addresses, `status --check` and `gateway fence` failed for ever.
- **Cause:** The members of an unstarted group must not change, and no command removed a group.
- **Fix:** Removing any of its servers removes the whole cell, which holds no data. Removing one at a time was rejected:
  a later cell reuses the ids of the groups, which a remaining server may have opened. The removal needs feature version 4,
  so `cluster upgrade` no longer waits for the silent servers of such a cell.
- **Cost:** A new field of the topology's changes, from feature version 4.
- **Test:** `test_cell_that_has_never_started_is_removed`, `test_cell_that_has_never_started_does_not_prevent_the_confirmation`
