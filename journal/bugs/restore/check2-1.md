# check2-1: a path grant reached another directory through the snapshot of a forced resync

**Found by** an independent model-run test of the fix of [admin-15](admin-15.md).

**Showed as** a vendor that read another directory in `.snapshots/before-resync-...`, and in its live mount after a revert to that snapshot.

**Cause.** That snapshot keeps the other history's inode numbers, and the resync revokes only the grants that exist then.

**Fix.** A path grant hides the snapshots from before it (spec-11). `volume revert` refuses if a granted directory has another creation stamp in the snapshot.

**Cost.** Three queries for each path grant of the volume. It needs feature version 6, and does not notice a granted directory that has been removed since.

**Test.** `test_resync_of_a_restored_volume_redirects_no_path_grant`.
