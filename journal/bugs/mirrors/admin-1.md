# admin-1: a mirror of the previous release with a grant was not refused after the upgrade

**Found by** an independent model-run test.

**Showed as** a mirror that went back in time after `publish --only`, and lacked directory quotas, when `rowan mirror` of 0.4 ran with a client's certificate.

**Cause.** Only methods above the client role were refused to old programs, and a mirror with a grant calls client methods.

**Fix.** A gateway refuses the mirror's requests from a program that does not know the cluster's feature version. 0.4 no longer connects, which ends
`old_mirror_with_grant_takes_mirror_back_in_time.sh` early. The same fault remained for 0.5, which would drop earlier link names.

**Cost.** Such a mirror stops at `cluster upgrade` until it is upgraded, as the docs promised.

**Test.** `MirrorOfThePreviousReleaseWithAGrantIsRefusedAfterTheUpgrade`.
