# core3-3: a replica that lacks records leads until the upgrade is confirmed

**Found by** an independent model-run test of the fixes of maps.

**Showed as** wrong answers, and acknowledged changes that the rebuild then undid, while two whole replicas ran.

**Cause.** The repair of meta-B only kept such a leader from collecting and copying.

**Fix.** Until the replicas are compared, each checks itself when it opens, and one with a defect is unfit to lead. It can still
lead during that check, or if no whole replica runs. A host that has seen versions which only the damaged replica made refuses
the repaired volume, as after a restore; the runbook says to mount it again.

**Test.** `DamagedMapTest.DamagedReplicaLeavesTheLeadershipToAWholeOneBeforeTheUpgrade`.
