# operator7-7: a gateway with an empty disk ends a shard's wait (open)

**Found by** an independent model-run test of the operator's tools.

**Showed as** a lost acknowledged write after the faults of KB3, if the gateway of that commit also returned with an empty disk.

**Cause.** A witness without a record answers that it has seen no commit.

**Fix.** None. In one attempt, a gateway without a record of a started shard did not answer, and only a commit or a leader's
fresh report began that record. With it, 10 of the 300 seeds of `KeepsEveryPromise` failed; those that were read had stopped
serving, mostly with a shard without a leader. The gateway cannot tell an old meta disk from a plain restart, so faults that the
cluster must survive then need an operator. The attempt was undone.

A narrower rule, for a gateway that once had another disk, was only reasoned about. After its disk is lost, the nodes that answer
hold the same state whether the meta server's disk is old or intact, so every rule waits in both cases or in neither.

**Test.** `test_old_meta_disk_loses_no_write_after_its_gateway_has_lost_its_disk`, expected to fail.
