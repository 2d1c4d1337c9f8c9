# Totals and quotas of directories

## Problem

A studio budgets by shot. `du` of a shot was a scan, and a quota needed a volume. The totals must never drift, although seven
kinds of code change inodes: operations, reverts, mirror rounds, merges, reclamation, the deletion of branches, and late buffered writes.
The leader's apply is the farm's bottleneck, so they must cost it under 5%.

## Where the totals are

The first three lost by reasoning.

| Option | Result |
|---|---|
| In the directory's inode | Snapshots and clones would get them free. But each write would change every ancestor, fill the history, and put those into each release's and mirror's difference. |
| A row per directory, updated lazily in background steps | The queue of pending differences is one more record per mutation, and a quota needs exact figures anyway, so there would be two mechanisms. |
| A project id in each inode, as in XFS | Setting a quota must rewrite every inode below it, and nested quotas need a tree of projects besides. |
| A row per directory that is not versioned, with a walk to the root for each change (2d77c5a0) | 11.7% of the loop's time. The guess was 2.5%, from 30 ns per cached row. But the rows of 256 busy directories leave the CPU's caches between their uses. |
| **The same, with the differences summed per directory in memory** | 1.1%, and 1.9% under a quota. Only the rows that have a quota get each difference at once. The walks happen before a query, a checkpoint or a move, and after 4,096 directories. |

The shares are `perf` samples of `volume_benchmark DIRECTORY 0 0 300000 1` (and `2`): create, write and close in 256 directories at depth 6, one run each. The times of
whole runs varied from 10 to 18 µs per file with the machine's load, so they cannot show such a difference.

Replicas flush the sums at different times, so a sum may never create or delete a row. It is therefore kept only for a row that includes its own directory, and
cannot become zero; anything else flushes first. The randomized test compares the digests of two replicas that flush differently.

So usage has no lag, a quota is set in O(1), and a rename moves any tree in O(depth). The price: a snapshot has no totals, a clone needs one count, and
a flush grows with the depth of the directories, which has no limit.

## One hook

What an inode adds is a pure function of its record (`InodeCharge`). The cache entry keeps the value from the last load or save, and `SaveInode`
applies the difference. No operation knows of the accounts. A stored "counted in" field would have done the same, but the count of an old volume
would then rewrite each inode, and send the whole volume to its mirrors and sites.

Reverts, mirror rounds and merges save inodes in the order of their numbers, not of the tree. Two things follow:

- A file can arrive before its directory. Its row then begins below the root's, and moves when the directory arrives. The background count uses the same rule.
- Two directories that exchange their places form a cycle for a while. The row that would close it waits below the root's until the changes are published.

`fsck` checks all rows with one linear balance, in constant memory. Every unit test of a shard ends with that check, so the existing models of reverts, clones and
transactions test the accounts too. A wrong total is deliberately no *defect* of the map: a defect takes a replica out of service.

## The count

A clone begins without rows, because copying its source's would not be O(1), and they describe the source's present, not its snapshot. The first count of a clone
listed a page, and then loaded each inode again through the layers into the cache. A million files took 55 s at a load average of 117, and another volume's p99 rose from
4 to 20 ms. Decoding the page instead gave 22 s and 0.4 to 2.8 ms, but at a load average of 60, so the change's own gain is unknown. In `volume_benchmark`, a step of 256
inodes of a plain volume takes 1.1 ms with its dry run.

Open: nothing recounts a volume whose totals `fsck` finds wrong. Only a bug or lost records can cause that.

## Hard links

Counting each name, as `du -l` does, needs all parents of a file at each write, and an inode records at most nine. So a file counts at `Inode::parent`,
which an unlink now moves to a recorded name that remains. The count repairs that field in the files of 0.4. A row outlives its directory while inodes
belong to it, which also keeps an unlinked open file under its quota.

## Quotas

The quota is in the directory's inode, so mirrors, clones and reverts of a removed directory carry it without code of their own. Allowances add their reserved
bytes to the same rows, whether or not a directory has a quota, so a new quota knows them at once. A clone could overrun its quotas until it is counted; changes below
a quota wait for that instead.

The allowances are keyed by owner, so finding those below a full directory scans all of the volume's. The refusals of 200 ms share one scan.

0.4 has no error code for EXDEV, and would report EIO. Its hosts get EPERM.
