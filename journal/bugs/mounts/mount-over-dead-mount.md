# A mount over the mount of a stopped cluster waited without a reason

**Cause.** The check of the mount point is a `statx`, which the old mount answers only after its `--io-timeout`. A terminal showed "Waiting for the cluster", which
named the wrong one, and a script nothing.

**Fix.** If the mount point is the root of a file system that does not answer for 5 s, the command fails and says so.

**Test.** `test_mount_over_one_that_does_not_answer_is_refused`.
