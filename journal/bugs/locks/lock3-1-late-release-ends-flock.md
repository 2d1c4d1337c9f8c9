# The late RELEASE of a closed file ends a later flock

**Found by** an independent model-run test of the fixes of locks.

**Showed as** Two hosts held one exclusive flock, in 5 of 5 rounds with short pauses of the servers, and two processes in 4 of
1,626 locks without a fault. No release had it.

**Cause.** The kernel reuses a closed file's address, which is the owner of its flock, before it sends the RELEASE. The fix that
repeats unlocks queued the old file's unlock without the lock mutex, so it could follow the new file's lock.

**Fix.** Under the mutex, a lock yields to a pending unlock of its own holder. Yielding to every pending unlock could starve it.

**Test.** `test_late_release_of_a_closed_file_keeps_the_flock_of_the_next`.
