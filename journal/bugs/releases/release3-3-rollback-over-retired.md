# release3-3: a rollback still publishes replaced content

**Found by** an independent model-run test of the fixes of releases.

**Showed as** the content of a broken release, after a raised retention count and the end of its hold.

**Cause.** The fix of release-7 inferred from the present holds whether a missing number had been current.

**Fix.** Each activation records its predecessor, from feature version 4 on. Without that record, a rollback across a gap asks
for the number.

**Test.** `test_rollback_skips_no_retired_release_after_a_hold_has_ended`.
