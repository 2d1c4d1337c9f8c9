# space8-1: an interrupted update made a mirror's old settings the newest

**Found by** an independent model-run test of the fix of operator7-2.

**Showed as** a revoked write grant that `volume promote` printed, while the current one was a comment.

**Cause.** The fix compared the times of the mirrors' data. Every round sets that time, but only an update's last round saves the
commands.

**Fix.** The commands carry the time at which they were read, by the clock of the host that runs `rowan mirror`. Those that 0.3
has saved have none; see operator9-1.

**Test.** `test_interrupted_update_does_not_make_old_settings_the_newest`.
