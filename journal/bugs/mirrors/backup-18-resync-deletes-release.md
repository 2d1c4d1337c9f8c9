# A resync deleted the snapshot of the old cluster's release

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** The old cluster's current release became unreadable for a new site.

**Cause.** The hidden snapshots of two releases had the same name, so the resync took one for a copy. Updates delete the
copies that the source does not list, and it lists no hidden name.

**Fix.** The resync matches no hidden name, and from feature version 4 on the shard never deletes a hidden snapshot as a
copy.

**Cost.** None.

**Test.** `SnapshotOfAReleaseIsNeverDeletedAsACopy` in `tests/unit/volume/resync_test.cc`.
