# move10-3: a mirror lacks a current release whose version it has passed

**Found by** an independent model-run test of moves and mirrors.

**Showed as** an abandoned release, or no channel, after a planned switch whose commands had all succeeded. The current release was
of a restored snapshot, or of one that the former source had dropped before a failback.

**Cause.** A mirror only goes forward, so it cannot create a snapshot of a version that it has passed.

**Fix.** A round [goes back](../../mirrored-settings.md#a-release-whose-version-the-mirror-has-passed) to copy the release, without
showing its version. If the mirror still lacks it, the last update of a planned switch fails and names the release.

**Test.** `test_mirror_gets_a_release_whose_version_it_has_passed`, `test_interrupted_copy_of_a_passed_release_never_shows_its_version`.
