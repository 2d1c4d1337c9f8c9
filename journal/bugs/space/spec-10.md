# spec-10: a deletion purged a snapshot that could still be restored

- **Found by:** an independent model-run test.
- **How it showed:** The 1,024th later deletion silently purged a snapshot that had been deleted 24 s before.
- **Cause:** At the limit, the oldest deleted snapshot made room.
- **Fix:** The deletion is refused, and names `--purge` and `snapshot purge`. `deletion_purges_restorable_snapshot.sh` meets that refusal.
- **Cost:** A client that deletes more than 1,024 snapshots of a volume in a day must wait. Feature version 6.
- **Tests:** `DeletedSnapshotTest.DeletionBeyondTheLimitPurgesNothing`.
- **Limits:** A mirror round still purges the oldest deleted copy of a source's snapshot, but no longer one of the mirror's own. A schedule of one minute ends 1,440 snapshots a day,
  so a refusal would fill the mirror until it could copy none.
