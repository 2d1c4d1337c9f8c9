# Replication and placement changes

## Problem

A put is acknowledged by two of three stores, and the catalog knows no single object. Missed third copies, wiped disks
and replaced members must all be filled without losing an object that only two stores had, and thousands of idle groups
must cost nothing. The alternatives below were reasoned about, not built.

## One mechanism: compare digests and pull

- A log per group, replayed to a returning member, needs a primary to order it and a second mechanism for when the log is
  too short. Hints from gateways die with the gateway. Digests need neither, and also find what nobody noticed.
- Each pair of stores exchanges one hash over all the groups that they share. Only if it differs do they send a digest per
  group, then per bucket, and then the ids of a differing bucket.
- A bucket is 1,024 consecutive sequences of one generation. Buckets by id hash would spread one outage over all of them.
- Puts in flight make digests differ. A group is pulled when its difference stood still for one round (1 s) or lasted five.
- A store whose digests have not changed calls a peer every 30 s. In the simulator, an idle store with 2,000 groups sends
  under 16 KiB a minute, heartbeats included. On a real cluster one used 20 ms of CPU in 5 s.

## The seal needs no record on the store

A seal must outlast a restart, and a record on the store's disk can be rolled back with that disk. But the epoch is
durable in the catalog already, and a restarted store accepts no put until the catalog has confirmed its topology. So a
store has sealed an epoch as soon as it knows a later one. It checks the epoch again after the write, which is simpler
than draining the puts in flight before a listing. A client never adds acknowledgements of different epochs.

## Who counts as a source

- A store with a new index (wiped, or rebuilt) counts in a group once it has pulled *every* other member that has not been
  removed. If one is dead, the change waits and `rowan status` says so: that member may hold the only copy. The new member
  pulls what it can meanwhile. `rowan node remove` ends the wait.
- A rolled-back disk looks like a good one, so every restart makes a store pull its *live* peers first. Waiting for dead
  ones too would block repair whenever one store does not come back from a power failure.
- The first plan was a flag per store. A dead peer in one group would then have blocked all the others.
- Lists carry the incarnation of the state that they belong to. Otherwise a source that is wiped between the two requests
  gives an empty list under a state that says "complete".

## The union of two sealed members is not enough

Store B acknowledges a put, is wiped and catches up; only then does the put reach A, which makes two acknowledgements. If A
now leaves, B and C are sealed and complete, and neither has the object. A rolled-back B while A is down has the same
result. So a former member drops an object only after two current members have shown it, or its shard has called it dead,
and otherwise asks them to pull it. Until then such an object is unreadable, but it is not lost.

`specs/placement_change.pml` checks this in 4.6 million states, and fails without each of the seal, the check after the
write, the confirmation after a restart, the catch-up and the handover. It has no rolled-back disk; a simulator test does.

## Wrong guess

The sweep first took "the volume was deleted" from a catalog lookup as proof that its objects are dead. A deleted volume
can be restored, and the lookup gives the same answer for it, so the sweep would have emptied it. The store now asks where
the volume is in any phase, and deletes without the shard's word only when the volume has been purged.

## The client

- A read asks a second store when the first has sent *nothing* for 30 ms, or has not answered in 150 ms. A fixed short delay
  would double the load of stores that are merely busy. These values are not tuned.
- A put first skipped a store that a read had found silent. A stall of 30 ms would have cost third copies and their repair. Now
  a store is skipped only with 64 MiB of third copies outstanding; silence only steers the choice of a group.
- The cache holds runs of up to 256 KiB, not single blocks, so a 1 MiB hit is 4 lookups and slices instead of 256, while a
  4 KiB miss still fetches and keeps 4 KiB.

On a real cluster of four stores, a wiped store regained its 217 MiB within 2 s of its start.
