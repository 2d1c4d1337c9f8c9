# admin-7: a mirror of a mirror went back in time

**Found by** an independent model-run test.

**Showed as** old content in the third cluster after a `publish --only` in the first.

**Cause.** The second cluster keeps a partial release as a snapshot with old content under a new version. The next mirror replayed every snapshot that was not a composite.

**Fix.** A mirror records the versions of those snapshots (`BackupState::passed_snapshots`), and reports them with the composites. Before feature version 6 nothing recorded
them, so every older copy of a release counts. The next mirror passes them, and then copies them by going back, which shows nothing. A resync does not take one as its common snapshot.

**Rejected.** A flag in each named snapshot: a release or a hidden snapshot can name the same version, and outlast the flagged name. Skipping them would lose releases in the third cluster.

**Cost.** Two more differences for each such snapshot, and two fields in the volume's header.

**Test.** `ChainedMirrorTest.EachMirrorShowsASubsequenceOfTheSource`. Its three volumes are in one simulated cluster.
