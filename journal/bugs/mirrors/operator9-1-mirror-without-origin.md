# operator9-1: a mirror that 0.3 had updated last restored old grants and releases

**Found by** an independent model-run test of the operator's tools.

**Showed as** commands of `volume promote` that granted what the source had revoked and published an old release, for a mirror
without an update since the upgrade.

**Cause.** The fix of space8-1 compared only commands that carry their origin, so those of 0.3 counted as the newest.

**Fix.** Commands with an origin may be newer than any without one. Commands without one are compared by the time of their mirror's
data, with mirrors of any cluster. If each of two mirrors may be the newer one, the commands in which they differ are comments.

**Cost.** Until 0.4 has updated them, mirrors of two clusters can turn each other's pattern grants into comments.

**Test.** `test_outdated_mirror_restores_no_revoked_grant` in `tests/upgrade`.
