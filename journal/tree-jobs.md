# Removing and copying a tree

## Problem

`rm -r` costs one commit per file, about 1 ms each on one thread, and `cp -a` of 6,000 entries took 30 s. A studio removes, copies and restores whole shots.
Both must be atomic, use the caller's permissions, and delay no other volume.

The options in the tables were reasoned about, and only the bold ones were built.

## Where a tree is while nobody may see it

| Option | Result |
|---|---|
| A [branch](branches.md) | The commit is proportional to the tree, and stops the volume's snapshots for as long. A copy would be written twice. |
| Staging behind a visible snapshot, as a revert does | Stops every writer of the volume. |
| A list of detached roots in the header | The header is not versioned. A snapshot would have linked inodes without a name, and a revert, clone or promoted mirror would keep them for ever. |
| **A directory with a reserved number, no name and no parent** | Its trees are ordinary records, so differences, balances, sites and directory totals needed no change. |

Both commands then end in one rename. One rule covers every failure: a tree in that directory that no running copy owns is garbage. So a cancelled copy, and
whatever a revert, a clone or a promotion brings along, are freed by the code that frees a removed tree. The price is that a snapshot which is taken meanwhile keeps
data that it cannot show, and that a mirror of 0.4 cannot take such a snapshot.

Lookups and changes in a hidden tree are refused by a walk over the parents. A flag in the header spares all other volumes that walk.

## The check of a removal

| Option | Result |
|---|---|
| The command walks the tree | A directory can be moved in after it was checked, and the servers could not confine a squashed host. |
| The leader walks a snapshot, and then compares | A tree that is being written would never pass. |
| **Steps in the log, while changes of the tree's entries wait** | Any leader continues it. Root needs no step. |

A link count of 2 proves that a directory has no subdirectory, so the files of leaf directories are never read. The others' subdirectories come from the index of the
[directory totals](directory-accounts.md). While a new clone is being counted, or if that index has fewer than the link count says, their entries are listed.

The commit revokes all leases of the volume, because a process inside the tree can hold one on any name. Each later step revokes those of the inodes that it unlinks, since open files and
hard links can be leased again. The entry has a checksum of those inodes, and does nothing if another removal has changed the order meanwhile.

## The copy

| Option | Result |
|---|---|
| Inherit the records from a snapshot, as a [clone](clones.md) does | Constant time. But every copy would double the inode numbers, and differences, mirrors, quotas and totals would all have to read through. |
| The command sends each file | Three mutations per file. |
| **The shard writes the records in steps** | Extents are referenced as by `CopyRange`, in the entry that reads them, so collection and compaction have no new case. |

The walk is breadth-first, with its queue in rows. A depth-first one needs no rows, but discards the rest of a page at each subdirectory.

A mount's user can put any inode number into the ioctl. So the shard, and not the command, checks the search permission from the mounted directory to the source.

## The speed of a copy

The goal was 100,000 files per second. With the loop idle for half of the time, that is 5 µs per file, in which a file needs three records and three index rows.
It was missed. These are the leader's loop for 100,000 files of 100 bytes, twice each, on a machine with two to five runnable processes per core:

| Version | µs per file |
|---|---|
| Entries sorted by inode, and written through `ExtentEditor` and the record cache | 46, 54 |
| Chunks, entries and xattrs written straight to the store | 23, 23 |

The guess was that reading the source would dominate, so the sorted batches came first; the version without them was never timed. But 38% of the profile was
`ChunkHistory::FindPredecessor`, which seeks in the history for each new chunk that names an old object, on the loop. A new inode has no history. The second row also had a lower load.

What is left is spread out: 18% is CPU cache misses in the record cache's index, 18% the dry run, and 10% the system calls of a step. `RecordCache::Prefetch` could hide
some of the first. The goal needs records that are inherited instead of written, or a larger share of an idle loop. A large file costs one record for each 256 KiB.

Steps of 64 files instead of 128 (commit 0789f81e, reverted) were meant to shorten another volume's wait. With 100,000 files and two runnable processes per core, its p99 was 1.3 and 1.5 times
the idle one, against 1.2 and 1.4 times before, and the copies reached 18,600 and 18,100 files per second, against 18,900 and 23,900. Both are within the goal of twice the idle p99.

## A failure

A clone inherits an unlinked inode without its row in the table of unlinks. Linking the hidden directory again removed that row regardless, and `fsck` then reported
the count below zero as damage. The model test has no clones, and missed it.
