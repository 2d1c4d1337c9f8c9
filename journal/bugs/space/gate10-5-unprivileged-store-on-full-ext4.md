# gate10-5: an unprivileged store cannot restart on ext4 that root has filled (open)

- **Found by:** an independent model-run test of the fix of core7-5.
- **Symptom:** `cannot start`, with ENOSPC for a manifest, at the first restart.
- **Cause:** The blocks of the deleted reserve return to those that ext4 keeps for root, so the store can write nothing.
- **Fix:** None has been attempted. The store would have to serve from an index that is opened read-only.
- **Expected failure:** `test_unprivileged_store_restarts_on_ext4_whose_reserved_blocks_are_full`.
