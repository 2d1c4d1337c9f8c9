# asan-1: a forked process leaked its log queue

**Found by** a run of the mount tests under AddressSanitizer.

**Showed as** a report of 128 leaked bytes at the exit of a mount's process, which failed those tests.

**Cause.** The child of a `fork` allocated a new queue, and dropped the only pointer to its parent's.

**Fix.** It constructs the new queue in the same memory.

**Test.** `test_open_files_and_locks_survive_a_restart` with `BUILD_TYPE=asan`.
