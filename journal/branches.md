# Branches: the private copy of a transaction

## Problem

An asset is many files. While a tool replaced the 50 tiles of one texture, 3 of 3 releases mixed old and new tiles, and
no request tells a server that more changes will follow. A transaction (I21) needs a private, writable copy of a
directory that costs nothing to make, and a commit whose work follows the changes. Clones and `publish --only` need the
same kind of copy. History in a volume is linear, so none of them fits into it.

## The copy

| Option | Result |
|---|---|
| A directory without a name, exchanged at the commit | O(files) for an existing tree, and every file gets a new inode, so hosts and sites lose their caches. |
| **A branch: an overlay with tombstones on a snapshot** | O(1) to begin. It shares the volume's object table and inode counter. |

## How a branch is addressed

These were reasoned about; only the last was built.

| Option | What must learn it |
|---|---|
| Its own volume id | The catalog or each gateway, because ids are random and lead to no shard or grant. Object ids, on the direct path too. Moves, which copy one key prefix. Quotas and allowances, which span two headers. The host needs a second session and floor. |
| A new kind of view | Every request that names a volume, and every cache and lease key, which are by volume and inode |
| **A tag in the high 24 bits of the inode number** | `VolumeMap::Load`, and the mount's node ids |

With tags there is one version counter, one session, one object table and one key prefix. So floors, leases, write-back,
locks, grants, quotas, moves and the collector work unchanged, and EXDEV is a comparison of two numbers. The costs: a
volume with transactions has at most 2^39 inodes, and tags repeat after 16.7 million transactions. Stored and cached
records are keyed by the base snapshot, which never repeats.

The records are in a table of their own. In the live table with a stamp above all snapshots they would have needed less
code, but every scan of compaction would have had to skip tombstones.

## Shared objects

A chunk that is copied up takes a full reference for each extent, as `CopyRange` does. An inherited chunk takes none, and
the cache keeps a copy of it. Compaction rewrites the extents of snapshots in place, so that copy could name a deleted
object; `specs/branch_collection.pml` shows it. So the base counts as frozen while the branch is open, as the snapshot of
a release does. An idle transaction therefore keeps older garbage, and `status` reports it.

The merge copies only the branch's chunks into the live file, through `ExtentEditor`. Copying the inode with its pending
`ChunkRemoval` would be wrong: that covers chunks by version, and compaction may have raised those of the live file. So
the validation first turns removals into tombstones.

## The commit

| Option | Result |
|---|---|
| One log entry | Seconds on the shard's loop for 100,000 files |
| Staging behind a visible snapshot, as a revert does | Stops every writer of the volume for as long |
| Publish first, and merge afterwards | Every operation, scan and snapshot of the live volume would have to read two layers. |
| **Staging of the claimed inodes only** | Readers get those from a snapshot, and their writers wait. All other files go on. |

A branch of up to 512 records skips the snapshot, and is validated, merged and published in one entry.

A longer merge changes records at versions at which clients still see the old ones. Two mechanisms took a version for a
moment in time, and would have given wrong answers: the "unchanged" answer for cached extents, and a session's report
that it no longer uses what was unlinked up to a version (I14). `TransactionTable` keeps what corrects both.

The first conflict rules compared a directory's permissions only if the transaction had changed them too. A user whose
access had been revoked could then go on changing files in a transaction that was already open, and commit. Now a directory
at or above a change conflicts if it has lost a permission bit that the change needed, or has another owner, group or ACL.

The request to commit is a mutation, and its outcome is a query. A request without a sequence number would be simpler,
but its delayed duplicate could commit what the user has half changed after a refusal.

## Measurements

All on a machine with three to five runnable processes per core, so only the ratios mean much. Writing
1,000 files by temporary name and rename took 10.7 to 19.8 s in a transaction and 10.7 to 19.9 s outside, alternately,
in 7 pairs whose worst ratio of rates was 0.79. `rowan transaction begin` took 83 to 183 ms, where `rowan --version` took
47 to 116 ms. The commit of those files took 450 to 700 ms, against a goal of 100 ms on an idle machine; it needs about 10
log entries, and another writer's single write took up to 200 ms meanwhile.

The state machine alone, over a store in memory and in CPU time: `begin` takes 0.1 ms among 100,000 files, and the commit of
1,000 replaced files 20 to 22 ms. That of 100,000 takes 6.7 s in 784 entries, the longest of 83 ms; other writers wait for
one entry at a time. With real processes on the loaded machine it took 39 s, and another host's longest write 418 ms.

A commit of 1,000 files takes about 10 entries, each with its flush. Proposing four steps at once should have saved half of them (349d6e9e).
Alternately on the loaded machine, the median of six commits went from 384 to 375 ms, and that of another host's longest write from 105 to 224 ms,
so it was reverted. There the time is not in the flushes. Of the 133 ms on an idle machine, the program's start has about 25 and the state machine 22;
the rest has not been broken down.

Clones and partial releases did not become branches in the end: see [clones](clones.md) and [partial releases](partial-releases.md).
