# operator13-6: `volume promote` printed a release of new and deleted volumes

**Found by** an independent model-run test.

**Showed as** a printed publish that mixed one volume's new snapshot with that of a deleted namesake of another.

**Cause.** A mirrored release named each volume by its name and version, and the same steps give a new volume the same version.

**Fix.** From feature version 6 it also has the volumes' ids, and a copy counts only in a mirror of that volume.

**Cost.** One id for each volume of a mirrored release.

**Test.** `test_release_is_not_recovered_with_the_mirror_of_a_deleted_namesake`.
