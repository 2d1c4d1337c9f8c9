# Import, export and fsck

## Problem

Loading a million small files through a mount costs several serial round trips per file. Import and export must keep
thousands of files in flight, resume after a kill, and never let a partial file pass for a complete one.

## Options (reasoned about; only the chosen design was built and measured)

| Question | Chosen | Rejected |
|---|---|---|
| Structure | One copier over a `TreeInode` interface with a local and a volume side | Two copiers: walk, hard links, resume and bounds twice |
| What marks a complete file | Its modification time, set last, after `CloseFile` | A journal file: state to lose, and wrong once the target changes. Comparing content: reads everything |
| New files | Created under their name | Temporary name and rename: a fifth mutation per file. `MarkImport` already blocks releases |
| Changed files | Temporary name, which is a hash of the name, then rename | In place: readers see a mix, and an export would write through a hard link to a file outside the destination |
| Only the mode or owner differs | Copy again | `chmod` in place: the same escape through a hard link |
| Local system calls | Worker threads, up to 64 calls per hop | Inline: one slow NFS call stalls all. One hop per call: 160 to 440 us each (runtime.md) |

`CloseFile` and `SetAttributes` cannot be sent concurrently, because such mutations apply in any order: a kill between
them could leave a file that every rerun skips and that blocks releases forever. So they became one mutation.

## Measured

100,000 files of 1,000 bytes in 200 directories; a local cluster of 3 meta servers, 4 stores and 3 gateways. The machine
had 32 cores and a load average of 145 from other work, so the rates are lower bounds.

| Run | Files/s | Peak memory |
|---|---|---|
| Import, 3 runs | 4,141; 3,571; 2,933 | 104 MiB |
| Import again, nothing changed | 12,200 | 128 MiB |
| Export to tmpfs, 2 runs | 7,232; 7,760 | 68 MiB |

An import cost about 58 us of CPU per file in the client (all threads), 37 us in the gateway and 40 us in each meta
server. One event loop at 40 us per file bounds an idle machine at about 25,000 files/s; that was not measured. A file was
4 mutations (create, write, close, set attributes).

## Fewer mutations, and no leases

`tools/benchmark_transfer.py` on 18 quiet cores, with 50,000 files of 1,000 bytes, in seconds. One run each, not
alternated, and the second build also had other changes to the servers, so the gains of the three steps are not separated.

| Build | Import | Unchanged | Export | All replaced |
|---|---|---|---|---|
| Before | 3.87 | 1.13 | 2.19 | 51.2 |
| After | 2.13 | 0.60 | 2.13 | 6.9 |

- A file of up to 64 KiB is a create and one write that also sets its times. Any other saves the `CloseFile`.
- Replacing files was 13 times slower than creating them. Its lookups took leases, which its own renames then had to
  revoke, and transfers now take none.
- A temporary name is removed only if creating it fails.

## Replacing files grew faster than their count

Client, gateway and stores used constant CPU per file, but the meta servers did not. The first suspect, the record cache's
hash table, had 13% of a profile; RocksDB's compactions had 32%, and grew. Temporary names and the marks of unfinished
files left runs of tombstones, which marked most flushed tables for compaction: 71 of 75 compactions had that reason. Each
rewrote the next level, which was the whole store until that reached 256 MiB.

CPU of the leader's compaction threads, in us per file replaced under a snapshot. Files of 100 bytes, on tmpfs, one run each
on a busy machine:

| Change | 15,000 files | 150,000 | 450,000 |
|---|---|---|---|
| None | 23 | 349 | |
| No tombstone for a key that the store is known to lack | 7 | 90 | 199 |
| A first level of 16 MiB | 17 | 104 | |
| **Both** | 11 | 89 | 107 |

With both, the leader's whole CPU per file was 249, 331 and 299 us, against 274 and 676 us before, in a lightly optimized
build. The smallest store hardly compacts at all. Real deletions still mark most tables (160 of 186 compactions), so a
higher deletion trigger might gain more; that was not tried.

## An export after a power loss

The destination was flushed once, at the end. A file's size and time could reach the disk before its content, and a rerun
would skip it. Reasoned and rejected: `fsync` per file, which costs a journal commit each, and a marker with the boot id,
which needs a place in the user's tree. Files now wait for a shared `syncfs` before they get their time. The export above
includes that, and is no slower. Other programs' dirty data on that file system would slow it.

## fsck under concurrent change

A missing copy can be a third copy in flight, an object that died after it was listed, or a placement group that moved.
So a suspect is inspected up to 3 more times with a fresh topology, and is lost only if every holder answered, the holders
did not change, and the shard still references it afterwards. A store that does not answer is a separate result.

Wrong guess: the first test damaged a store's log while it was stopped, and expected a damaged copy. fsck found none,
presumably because recovery drops a bad record in the log's tail and repair replaces it. The test now damages a running store.

## Replacing on an idle machine

At `18c10b4`, ten times the files took 18, 14 and 19 times as long to replace, so the target of linear growth is missed between 10,000
and 100,000. These runs were not profiled. `gc` of 100,000 files took 16 to 20 s, against 6.7 s in one run of 0.1 on another machine.

A later profile of the leader, in memory on a busy machine, explains the growth. Ten times the files took 13 times as long on an idle
machine (0.77 and 10.0 s), and on the busy one a file took 80 µs among 30,000 and 187 µs among 300,000. No step is quadratic:

- A small import ends before the shard has freed the replaced files. In a large one that takes a quarter of the shard's loop, for one
  range scan per file.
- A small volume stays in RocksDB's memtable and in the caches. In the large one, point reads take nearly half of the loop, and RocksDB's
  compaction takes as much CPU as the loop does.

Marking a table for compaction only when half of it is tombstones halved that compaction (353 to 153 µs per file on three servers), but
not the import's time (63 and 62 s). More background jobs changed nothing (61 s). Neither was adopted, so the growth remains.

## Fewer reads of RocksDB

Grouping the leader's samples by caller showed that most of those reads were unnecessary. Shares of its loop among 100,000 files:

| Cause | Share | Change |
|---|---|---|
| A rename changed the cached entry and inode, and then read their old values from the store for the history | 15% | They are encoded before the change |
| The preload for freeing a file listed its chunks with a range scan, which seeks in every table | 11% | A point read, usually cached, for a file of one chunk |
| The preload of a first write read a chunk that cannot exist | 4% | Skipped |
| CPU cache misses in the record cache's hash table, three in series per lookup | 24% | A batch prefetches its entries and their inodes |

The preload also no longer looks for the predecessor of a chunk that a snapshot covers. On a busy machine, the first two changes took the
loop from 134 to 91 µs per file. The last two took it from 83 to 72, in runs that had the two rejected options below.

| Seconds to replace | 10,000 files | 100,000 | 400,000 | The leader's loop, µs per file |
|---|---|---|---|---|
| `5eb44a7`: busy machine, in memory | 1.51 | 23.2 | 145 | 48, 115, 181 |
| Now, at the same time | 1.43 | 13.7 | 99 | 43, 67, 112 |
| Now: idle machine, on disk | 0.73, 0.74, 0.79 | 6.6, 7.8, 7.7 | | |

Ten times the files now take 10.4 times as long. But the cost per file is not constant, since the command's start favors the ratio, and among
400,000 a file takes 1.8 times as long as among 100,000. That has two causes:

- The records outgrow the shard's cache, which on a local cluster is small. With `cache_size=24G`, and beside a profiled default run, the
  import took 80 s against 114 s, and the loop 90 µs against 134.
- RocksDB's compaction rose from 25 to 120 µs per file and server, on other threads.

| Rejected | Result |
|---|---|
| Flushed tables enter the block cache | No change: 92 µs against 91 |
| Only a run of tombstones 16 times as long marks a table for compaction | Compaction fell from 50 to 16 µs per file among 100,000, but the import took as long (9.0 s against 8.6, idle), and scans would step over more tombstones. It was not tried among 400,000. |
