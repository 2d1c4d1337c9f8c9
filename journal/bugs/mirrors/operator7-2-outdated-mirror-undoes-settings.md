# operator7-2: an outdated mirror brought back old grants and releases

**Found by** an independent model-run test of the operator's tools.

**Showed as** commands of `volume promote` that granted what the source had revoked, revoked a current grant, and replaced the
current release, for the mirror of a volume that was no longer updated.

**Cause.** Each mirror keeps patterns and channels as of its own last update, and the command took them for the newest.

**Fix.** `NewerMirrors` compares them with the mirrors that were updated later. A contradicted command is a comment, and so is a
grant on a volume whose shard does not answer. An older release stays if the cluster lacks a snapshot of the newer one. A
promotion costs one more query per volume.

**Test.** `test_outdated_mirror_restores_no_old_grant_or_release`.
