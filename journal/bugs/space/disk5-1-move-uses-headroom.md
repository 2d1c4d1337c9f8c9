# disk5-1: a move used the headroom of its target's disks

**Found by** an independent model-run test of full disks.

**Showed as** ENOSPC for new files in every volume of the target's cell, after a `volume move` that succeeded.

**Cause.** A move required 64 MiB plus the copied bytes to be free, but the fix of core4-7 refuses new files below up to 512 MiB.

**Fix.** A node reports only its free bytes above that headroom.

**Cost.** A move needs up to 512 MiB more free space.

**Test.** `test_move_that_does_not_fit_is_cancelled_and_can_be_repeated[headroom]`.
