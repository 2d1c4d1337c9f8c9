# branch-7: a view vanished after a commit on a deleted volume

**Found by** an independent model-run test.

**Showed as** ENOENT for the view of an open transaction after `volume restore`.

**Cause.** The mount took every `kStale` from a commit for an abort.

**Fix.** It excludes `kVolumeDeleted`.

**Cost.** None.

**Test.** `test_view_returns_with_its_deleted_volume`.
