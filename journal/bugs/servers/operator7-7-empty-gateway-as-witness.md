# operator7-7: a gateway with an empty disk ends a shard's wait

**Found by** an independent model-run test of the operator's tools.

**Showed as** a lost acknowledged write after the faults of KB3, if the gateway of that commit also returned with an empty disk.

**Cause.** A witness without a record answers that it has seen no commit.

**What failed.** In one attempt, a gateway without a record of a started shard did not answer, and only a commit or a leader's
fresh report began that record. With it, 10 of the 300 seeds of `KeepsEveryPromise` failed; those that were read had stopped
serving, mostly with a shard without a leader. The gateway cannot tell an old meta disk from a plain restart, so faults that the
cluster must survive then need an operator. The attempt was undone.

A narrower rule, for a gateway that once had another disk, was only reasoned about. After its disk is lost, the nodes that answer
hold the same state whether the meta server's disk is old or intact, so every rule waits in both cases or in neither.

**Fix.** Recovery no longer relies on gateways, but on [a majority of a group's witnesses](../../old-disks.md). One of those that
returns empty has another disk id and does not count, which the others make affordable.

**Test.** `test_old_meta_disk_loses_no_write_without_the_gateway_of_its_commit[empty]` and `OldDiskTest.EmptyWitnessDoesNotCount`.
