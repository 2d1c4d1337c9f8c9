# Recoding, and clusters that grow or shrink

## Problem

Small writes must be copied, and a snapshot kept them at 3x for ever: compaction may not change extents that a snapshot
covers, because sites hold those maps. Volumes from format 1 need converting. And a cluster that began with 3 stores kept
64 groups, so after 216 stores were added, 27 held nothing.

## Forward whole objects, always

The first plan relocated live extents, as compaction does, and forwarded only what snapshots cover. Forwarding everything
is one mechanism, scans the object table instead of the maps, changes no version, ends no lease and conflicts with no write.
A target is never forwarded itself; its sources are forwarded again. So there are no chains, and the same step converts,
widens and compacts sparse targets.

The price is a miss and a call to the shard on a gateway's first read. Sending forwards with each extent map would avoid
that, but would cost the leader a lookup per extent on every read of every volume. Instead a reply has up to 128
neighbours, and the reader asks the shard after the first miss, not the third.

The leader only chooses, reserves the id and commits. A store reads, codes and puts (`RewriteRanges`), for compaction too.

Objects have no timestamps. The scanner remembers the attachments' watermarks, so "sealed half an hour ago" is a range of
sequences per generation, and a pass seeks over what it has seen. A new leader lists everything once.

## Full stores

Overwriting a file in 64 KiB calls at 80% fill failed with ENOSPC as soon as coding was the default, and took five changes.

| Cause | Change |
|---|---|
| An overwrite is copied, so it takes twice the space that it replaces | A write that finds the stores full starts recoding |
| Two batches of 4 MiB did not fit into the reserve of a small store, and their remains stayed in it | The window shrinks to 256 KiB, and a failed target is deleted at once |
| Fill ranged from 69 to 86%, and one full store blocks 6 of 7 groups | Puts return the fill, and a writer takes the emptiest of 4 groups: 78 to 82% |
| Urgent compaction fell back to copies, which filled all reserves and freed nothing | It must code, and runs only when recoding has nothing to do |
| Recoding took the live parts of many sparse targets in id order, and filled the reserve before any target was empty | It takes one target after the other, and retries a failed batch first |

On a loaded machine the test still got ENOSPC, in 3 of 7 runs. The first guess, slow rewrites, was not the cause. A log of
every rewrite showed that nearly all stores had reached the limit of the reserve, so that no relocation fitted.

| Cause | Change |
|---|---|
| A put failed as soon as one store refused it, so the deletion of the target overtook the other stores' writes. Fragments stayed in 6 of 6 simulated seeds. | A put that fails for lack of space waits for its other calls |
| Orphans of failed writes and of a dead leader stayed for up to 5 minutes (found by reading) | A store that refuses a put sweeps at once, and writes wait 10 s for that |
| With both changes, 1 of 8 runs still failed, for good. An urgent pass moves extents in file order, so if only its small batch fits, it takes reserve and empties few objects. | Refused batches are retried by source object, the smallest first |

## Growth

The groups of a layout double so that a store has at least 48 memberships. Old groups hold more data than new ones, so
balancing by count alone would leave the old ones where they are. Each doubling is therefore balanced in turn, oldest
first. Splitting groups was rejected: the group is part of every object id.

The weight is the nominal capacity. The usable one varies with other programs' files, and would move groups for ever.

Group counts were then exactly proportional, but the fill was not: 0.53 to 1.34 of even on 48 stores with 2 GiB. Writers
remembered the fill of the three original stores from before their data had left, avoided them, and so never learned better.
And 8 MiB per choice is coarse for so little data. A fill is now forgotten after 5 s and a group takes 2 MiB at a time, which
together gave 0.98 to 1.02. Data that was recoded while the stores were still being added stays uneven, at 0.10 to 2.11.

Widening has a trap: replacing 7 servers by adding 7 and draining 7 passes through 14 domains, and 8+2 groups do not fit
into 7. Refusing the drain was the first answer. Now such groups are closed in a new epoch, recoded, and emptied.
That includes the objects of deleted volumes, which at first were skipped, so that a drain waited a day for their purge.

## Lost objects

One lost object failed its whole batch in every pass, and so kept up to 4 MiB as copies. Bisecting such a batch took
up to 64 attempts, left up to 256 KiB, and missed corrupt objects, whose error is that of unreachable stores. The leader now
inspects the sources of a failed batch, as `fsck` does, and repeats it without the unreadable ones.

## Old data after growth

64 groups of copies have 192 memberships, so on 240 stores no assignment is even: the fill was 0.00 to 2.70 of the share.
`FillBalancer` therefore moves objects, by forwarding. A group's pressure is the sum of its members' signed squared
deviations, and an object moves from a group with positive pressure to the one with the least. Squares favour the outliers.
Shards do not coordinate, so each counts its moves once per shard that has volumes. Weighting group moves by bytes was not
built: it would move less for coded data, but cannot split a group. With the balancer, the same 1,000 MiB reach 0.97 to 1.08
as copies and 0.96 to 1.09 coded, within 150 s.

## `gc` under overwrites

It repeated compaction until a pass moved nothing, which steady overwrites prevent. The caller now returns the shard's
progress with each request: at most three compaction passes, and then one recoding pass per volume.
