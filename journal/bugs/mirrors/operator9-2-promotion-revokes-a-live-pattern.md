# operator9-2: a promotion revoked the pattern grant of a volume in use

**Found by** an independent model-run test of the operator's tools.

**Showed as** `rowan access revoke farm --volume '*'` among the commands of `volume promote`, although a volume that had been
promoted from another cluster needed that grant.

**Cause.** Only a volume that had never been a mirror made such a revocation a comment.

**Fix.** So does a mirror of another cluster, a promoted one of an unknown cluster, and a promoted one whose older commands lack the
grant, which has therefore been given in this cluster.

**Test.** `tests/integration/test_promotion_beside_live_volumes.py`.
