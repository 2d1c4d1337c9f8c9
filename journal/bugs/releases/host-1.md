# host-1: a job in the mount point took its files for absent after a remount

**Found by** an independent model-run test.

**Showed as** ENOENT for every path below `current`, relative to a working directory in the mount point.

**Cause.** Detaching the job's tmpfs also disconnects its bind mount `releases`, and left an empty directory.

**Fix.** Beneath that bind mount, `releases/N` is a symlink to the same absolute path, and so leads to the next mount.

**Cost.** None.

**Test.** `test_working_directory_in_the_mount_point_survives_a_remount`.

**Rejected.** The kernel moves no mount off a shared parent, and nested jobs need that parent shared. **Left.** From such a working
directory, only the pinned release exists, and none does between the unmount and the next mount, as for an absolute path.

**Still open** for a job in a user namespace, which gets EACCES for `releases` itself after the remount, as in 0.5. The cause is not
established. The test's case `user` is an expected failure.
