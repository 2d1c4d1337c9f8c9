# A rotation ended a long read under `.snapshots`

- **Found by:** an earlier model-run review; an independent model-run test reproduced it.
- **Symptom:** An open file got ESTALE once its snapshot was purged.
- **Cause:** Nothing pinned the snapshot.
- **Fix:** `SnapshotPins` pins it in the session of the volume from the first OPEN of a regular file until 1 s after
  the last RELEASE, across restarts and new sessions. A working directory pins nothing, so a forgotten shell keeps no
  space.
- **Cost:** One commit for the first open and one after the last close. An open file keeps the space of a deleted
  snapshot.
- **Test:** `test_open_file_keeps_its_snapshot_until_it_is_closed`.
