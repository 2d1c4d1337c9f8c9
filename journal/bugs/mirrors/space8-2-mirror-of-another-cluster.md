# space8-2: a mirror of another cluster contradicted a grant

**Found by** an independent model-run test of the fix of operator7-2.

**Showed as** a pattern grant that `volume promote` printed as a comment, in a cluster with mirrors of two sources.

**Cause.** The fix compared all mirrors.

**Fix.** The commands carry their cluster's id, and only those of one cluster are compared.

**Test.** `test_mirror_of_another_cluster_contradicts_no_grant`.
