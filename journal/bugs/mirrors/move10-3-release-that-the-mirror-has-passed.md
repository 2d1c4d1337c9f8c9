# move10-3: a mirror lacks a current release whose version it has passed (partly open)

**Found by** an independent model-run test of moves and mirrors.

**Showed as** an abandoned release, or no channel, after a planned switch whose commands had all succeeded. The current release was
of a restored snapshot, or of one that the former source had dropped before a failback.

**Cause.** A mirror only goes forward, so it cannot create a snapshot of a version that it has passed.

**Fix.** The last update of a planned switch, which is that of a demoted volume, now fails and names the release and the way out.

**Open.** The release is still not copied, so an unplanned failover lacks it; `volume promote` prints its command as a comment.
A copy needs a round that stages an older version without showing it. That has not been attempted.

**Test.** `test_switch_stops_until_the_mirror_has_the_current_release`; `test_mirror_gets_a_release_whose_version_it_has_passed` is
expected to fail.
