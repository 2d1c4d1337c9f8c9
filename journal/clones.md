# Clones: a volume whose history begins in another

## Problem

`cp -a` of 6,000 entries took 30 s. A clone must take constant time, copy no payload, outlive its source, and have its own name,
snapshots and grants. An object id names its volume, a stored extent does not, and every volume counts its own objects.

## Records

The options in these tables were reasoned about, and only the bold ones were built.

| Option | Result |
|---|---|
| A [branch](branches.md) with tagged inodes | No snapshots, no grants and no name of its own |
| Copy the map in the background at once | Simple afterwards, and it could move. But 100 clones of an image write its map 100 times. |
| **Read through to a snapshot of the source** | The clone's versions continue from that snapshot, and it has a permanent snapshot at that version. |

An inherited record is thus *covered*, and replacing it is the existing path: the old value goes to the history, with its two indexes.
Differences, reverts, mirrors and transactions needed no change, because every key in those indexes is complete in the clone's own tables.
Code that fills the record cache from the live table directly, as `RecordBatch` does, must fall through too. The history could serve as the tombstone, but testing it is a seek; a row per replaced key makes
it a point read. A volume that is no clone pays one test of an empty vector on a cache miss.

A miss costs two point reads per generation. A limit on the depth would stop a nightly chain of clones, so beyond 8 layers the clone
copies its inherited records and drops the layers. Flattening the source instead would serve all its clones at once, but the newest clone
of a chain that grows faster than the copying would stay deep for ever.

## Objects

| Option | Result |
|---|---|
| One volume id in the objects of a whole family, and one object table | Gateways, the direct path, the compactor and the stores' sweeps must all tell the two ids apart. |
| A generation as the border between inherited and own objects | Every clone would fence all gateways of the shard. |
| **10 spare bits of the extent index the volume's ancestors** | The write path is unchanged, and so are existing maps, whose index is 0. |

A clone does not count inherited objects; the source's frozen snapshot keeps them. So overwriting them frees nothing, as in ZFS and RBD.
A site has no such snapshot, and counts each object once for all volumes, so a released clone shares payload with its released source.

The stores delete every object of a volume that the catalog has forgotten. So a purged source stays in the catalog until its last clone
has gone. Meanwhile it loses its snapshots, and is reverted to the newest base, which frees what it got later with existing code.
`specs/clone_collection.pml` has these rules. Readers asked the catalog only for live volumes when they looked up a recoded object, which would have made a
clone's data unreadable after the deletion of its source.

`fsck` cannot sum a clone's records to zero without reading its source. But the inherited ones balance among themselves, so it
subtracts those that were replaced, and checks the ancestors separately.

A clone first kept the estimated size of a hole that its source was still reclaiming, for ever, because the queue of removals is not in
a snapshot. Now a snapshot lists those files, and the clone queues them.

## What is left

- A clone and its source cannot move. A flattened clone could, if the catalog released its base across shards.
- A file that was unlinked but not yet freed at the snapshot stays in the clone's inode count, and in its usage if it was still charged.
- The clone's inode counter is that of its source at the time of cloning, which tells how many files the source has created since the snapshot.
