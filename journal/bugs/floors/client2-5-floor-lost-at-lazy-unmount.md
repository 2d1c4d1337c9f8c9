# Mounting a path again dropped its floor

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After `umount -l`, a new mount with the same state directory accepted a restored cluster.
- **Cause:** The floor moved to the old mount with the session id, which shares its file.
- **Fix:** A hard link to that file stays, and the new mount reads only the floor from it.
- **Cost:** Two more names per volume in the state directory.
- **Test:** `test_floor_outlasts_a_lazy_unmount`.
