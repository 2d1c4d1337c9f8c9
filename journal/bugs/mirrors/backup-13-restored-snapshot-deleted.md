# An update deleted a snapshot that was restored in the mirror

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** A restored snapshot lasted until the next update.

**Cause.** It was still a copy that the source did not list.

**Fix.** A restored copy is flagged, and no update deletes or replaces it. The flag ends if the source has that very
snapshot. Making it the mirror's own was rejected: it would then collide with its original for good.

**Cost.** A stored field, which needs feature version 4.

**Test.** `test_snapshot_that_is_restored_in_the_mirror_stays` in `tests/integration/test_mirror_fidelity.py`.
