# core9-1: two followers delete their maps, and the loss of the leader then loses the shard

**Found by** an independent model-run test of the core.

**Showed as** "the store of group 2 is corrupt or missing" on both survivors, for ever. Their disks had filled one after the other, and
then the leader's disk was lost.

**Cause.** A follower without room for a snapshot deleted its store once the others had committed without it. That proves only that
they have the log: a member that waits for its own snapshot acknowledges entries too. The fix of disk5-5 made such deletions common.

**Fix.** Each chunk of a snapshot says whether a quorum without its receiver is caught up, has stores, and is not receiving a snapshot.
Only then may the receiver delete a usable store. An earlier release never says so.

**Cost.** One field of a message. A follower without room for two maps now waits for the other members. If one of three is down and this
follower has fallen behind the leader's log, the shard commits nothing until that member returns or the follower's disk has room, as in 0.3.

**Tests.** `FullFollowerKeepsItsStoreWhileOnlyTheLeaderHasAnother` and `StoreIsRedundantOnlyWhileAQuorumOfOthersHasStores`.
