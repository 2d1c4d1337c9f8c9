# Storage classes

## Problem

Most of a studio's data is finished shows, and all of it had to stay on the fast stores. The only archive was `export`, which drops the
snapshots. The options that lost below were reasoned about, not built, unless they have numbers.

## A class is a cluster of its own

The planner, the outage rule and the estimates of space all assume that any store can replace any other. Adding a class to each of their
loops would have touched about twenty places. Instead the catalog gives them a *projection* of the topology, with only one class's stores, in
which the other groups look closed and emptied. The planner itself changed in one line, which closes the groups of a class that is ending.

The other users of "all stores" each needed a decision: witnesses, home stores, the gateways' admission, the fill that paces compaction, and
the room that `df` shows use only the default class. A store counts as slow only beside one of its own class.

A bucket is one placement group without stores, and its objects are forward targets of up to 64 MiB. So reference counts, the watermark and the
question "is this object dead" are the same code. Packing several targets of 4 MiB into one S3 object would have needed a second level of
reference counts. A target with more than 1,024 objects is committed in several entries.

## The age of an object

| Option | Verdict |
|---|---|
| The leader remembers watermarks, as for recoding | With an age of 30 days, a leader change in every month would stop all archiving. |
| The shard logs its watermarks with their times | Small, but generations belong to a shard, so after `volume move` all data would look old. |
| The time of the last read | Leases, sites and the direct path serve most reads without the shard. |
| **The time of the first commit in the object's record** | 6 bytes per object. It moves with the volume, and compaction's copy takes that of its youngest original. |

The price is that a pass lists all objects of the volume, since the table is not ordered by time. So passes that only time or writes call for are
limited to eight per `--cold-after`, and to a twentieth of the leader's time. A volume that is archived and unchanged is not listed again.

## A recall is a mark

A recalled object gets a new age, and the revision of the policy. The age alone would do for 30 days, but `--cold-after 0` is how a finished show is
archived, and the data would go straight back. A list of recalled paths would have to follow renames, and would not fit snapshots.

The recoder, the archiver and a recall may choose the same object at once. A lock between them would let a bucket that is down block the recoding that
frees full stores. So the entry decides when it applies: an object enters the default class only by a recall, and does not leave it while it is marked.

## What a dead class must not block

The shard's queue of dead objects is in order, and an object left it only once a store had confirmed its deletion. So one dead object in a class that was down
would have stopped all deletion in the default class. Such a failure is now ignored, and the stores' sweeps find the object.

Compaction packed the extents of several files into one batch, so one archived extent failed the batch in every pass, and kept the hot garbage beside it. A simulation
showed that only after the first version had passed 260 random seeds, which end with all stores running. Cold extents now get their own batches, and a minute's pause after a failure.

## The window

A fixed window of 4 batches per store overran three simulated stores with links of 60 Mbit/s: puts timed out, and 12 batches took up to 15 puts per store. The window now
doubles while batches take under 1 s, and halves above 2 s. That took exactly 12 puts, in the same 32 s, because one batch alone takes over 2 s there.

With 7 stores in each class on one disk of a busy VM, 2 batches per store archived 435 MiB/s, and 4 archived 722 (one run each, of 512 and 1,024 MiB). The cold stores spend
8 s of CPU per GiB, and the sources 1 s. The verification reads nothing from the disk, because the new object is still in the page cache: it proves the coding, the transfer and the
index entry, and leaves the medium to the flush and the scrub.

## Pacing

| Option | Verdict |
|---|---|
| Sleep as long as a batch took, as the recoder does | Takes half of the disks' time beside hosts, and wastes half without them. |
| The stores' background priority, as for repair | Covers only reads. The puts of a recall, the network and the CPU would be unlimited. |
| **A fixed rate per store while hosts read or write, and none otherwise** | Predictable. The gateways' and sites' heartbeats carry their rates, so a move slows within about a second. |

Only reads and writes count, because the recall of a directory sends many queries itself, and would have throttled itself. The rate of 2 MiB per store is not tuned.
Beside a wave of 4 tasks it is a tenth of the wave's writes, and p99 rose by 6 to 26% in five of six pairs, on a machine where the waves alone ranged from 147 to 537 ms.
