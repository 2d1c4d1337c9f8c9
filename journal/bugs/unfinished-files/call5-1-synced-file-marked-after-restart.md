# After a restart of the mount, a synced file was marked at a clean shutdown

- **Found by:** an independent model-run test of the mount's calls. A regression of the fix of mount5-3.
- **Symptom:** SQLite committed, the mount was taken over, and the program later closed its database at SIGTERM and exited
  with 0. The file was `writer-killed`.
- **Cause:** the successor took the data of every restored writer for unsynced.
- **Fix:** the retained state says whether the file has unsynced writes. After a takeover from 0.3, which lacks that field, the
  exit status decides.
- **Cost:** one field of the retained state, which is stored once more at each `fsync` and at the next write.
- **Test:** `test_takeover_keeps_the_handles_of_writers_and_whether_they_have_synced`.
