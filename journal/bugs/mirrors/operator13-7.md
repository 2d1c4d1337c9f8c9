# operator13-7: a promotion after an interrupted update brought back a revoked grant

**Found by** an independent model-run test.

**Showed as** commands that restored a grant and a release from before the time that `volume promote` printed.

**Cause.** Every round advanced the mirror's time, but only the last of an update saved the settings.

**Fix.** From feature version 6 every round saves them.

**Cost.** If the current release has not arrived yet, an earlier one is printed. See [check5-1](check5-1.md) and [check6-3](check6-3.md).

**Test.** `test_interrupted_update_brings_back_no_grant_that_is_older_than_its_content`.
