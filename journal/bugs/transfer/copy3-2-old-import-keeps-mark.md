# copy3-2: a repeated import of 0.3 leaves the first one's mark

**Found by** an independent model-run test of the fixes of imports and mirrors.

**Showed as** a blocked publish after a killed and repeated import by 0.3, on an upgraded cluster.

**Cause.** 0.3 names no source, so the fix of backup-14 saw no repetition.

**Fix.** Two imports of one host without a source repeat each other. Those of 0.3 thus keep backup-14 among themselves, as before
the upgrade.

**Test.** `ImportOfAnEarlierReleaseEndsTheMarkOfItsKilledPredecessor`.
