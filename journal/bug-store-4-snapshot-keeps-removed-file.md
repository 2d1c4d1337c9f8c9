# A snapshot keeps files that were removed just before it (open)

- **Found by:** an independent model-run test of the stores.
- **Symptom:** After `rm` and a snapshot within about 10 s, the file's space returned only with that snapshot.
- **Cause:** An unlinked inode lives until every session has reported it unused, and the snapshot covers its chunks.
- **Fix:** None yet, and none was attempted. Freeing a chunk would have to skip the snapshots in which its inode has no
  link, although reverts and mirrors read open unlinked files from snapshots.
- **Cost:** None.
- **Test:** `test_snapshot_does_not_keep_a_removed_file`, expected to fail
