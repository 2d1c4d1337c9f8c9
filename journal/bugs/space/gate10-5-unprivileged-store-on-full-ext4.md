# gate10-5: an unprivileged store could not restart on ext4 that root had filled

- **Found by:** an independent model-run test of the fix of core7-5.
- **Symptom:** `cannot start`, with ENOSPC for a manifest, at the first restart.
- **Cause:** The blocks of the deleted reserve return to those that ext4 keeps for root, so the store can write nothing.
- **Fix:** The store [opens its index read-only](core7-5-second-restart-of-a-full-store.md).
- **Test:** `test_unprivileged_store_restarts_on_ext4_whose_reserved_blocks_are_full`.
