# A late buffered write replaced newer content after two switches

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** A paused write-back host resumed after a switch and back, and overwrote what the other cluster had
acknowledged.

**Cause.** A mirror round cleared the lease's holder, but not its epoch.

**Fix.** Every change that a round makes to an inode ends its lease, so the late write fails with EIO.

**Cost.** None. It needs feature version 4.

**Test.** `LateChangeOfABrokenLeaseDoesNotApplyOverMirroredChanges` in `tests/unit/volume/resync_test.cc`.
