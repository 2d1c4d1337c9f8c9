# Compacting what snapshots hold

## Problem

Under the peak load with a snapshot each minute, the rate fell to 47k reads/s, 18% of the first minute's, and a write waited up to 39 s.
Each snapshot kept whole objects with their garbage, so the stores reached 92% and paced writes
([shard-compaction.md](shard-compaction.md)). The three versions have only 2.03 volumes of distinct bytes, or 4.1 in 2+2.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Forwards per range | The shard has no index from an object to its live ranges, so it needs the same scan of all versions. It adds a record per range, and a miss and a lookup to each first read. |
| Trimming dead ranges in the stores | A stripe's parity dies only with all its blocks, and repair, scrubbing and the index assume whole objects. Survivors would stay in three copies. |
| Rewriting the extents of history | Readers already restart when an object is gone (I6), also with a snapshot's cached map. No message changes. |

Only sites keep a snapshot's map for good. So publishing *freezes* a snapshot and all older ones, as does the upgrade, because no record
says which of them were released. A mirror compares both snapshots on the shard, and they move together, so it sends nothing. A revert
refuses relocations, and a move copies the changed records like any others.

A relocation first changes the live chunk in the usual way, which moves a covered one to history, and then edits history in place. Editing
the covered live chunk in place would save a record. But cached maps need a new chunk version, and that would revive a chunk under a
snapshot's pending truncation.

## Exact counts

History counted an extent once per version of its chunk, so a full object in one version looked like one that was a third live in three.
Now a run of consecutive versions holds one reference. The first write after a snapshot no longer changes 64 object records, but an
overwrite of an older object needs the preceding version. A stamp in the header says from when on versions share, so nothing is converted.

## The policy stayed

A throwaway model: 524,288 blocks, 32k writes/s, objects of 20 writes in 3 copies, rewrites in 2+2, a pass every 2 s.

| Rule | Bytes that compaction writes per byte | Peak space, in volumes |
|---|---|---|
| Space ratio of 1.2; 1.4; 1.7; 2.0 (kept) | 1.91; 1.31; 1.04; 0.91 | 6.35; 6.53; 7.04; 7.24 |
| (Ratio - 1) times age, with the first survivors apart | 1.24; 0.99; 0.84 | 6.29; 6.54; 6.77 |
| (Ratio - 1) times the square root of age, likewise | 1.25; 0.92 | 6.27; 6.54 |

Age would save 0.4 of 4.3 bytes at equal space, which is under a tenth.

## Following the bottleneck

`tools/measure_sustained.py` on an idle VM with 32 vCPUs, one run each. Changes in one row were not measured by themselves.

| Build | Run | Reads/s: first tenth, last fifth | Longest write |
|---|---|---|---|
| Before | 600 s | 266k, 47k | 39 s |
| History is rewritten. Four steps overlap, and their objects get segments of their own. | 250 s | 330k, 253k | 0.19 s in the last fifth |
| A cheaper preload of a snapshot's deletion, and a cheaper scan | 600 s | 338k, 280k | 0.55 s |
| Recent versions of chunks are cached | 240 s | 329k, 313k | 0.14 s |
| The same, in memory with 8 GiB | 300 s | 337k (363k in the first minute), 303k | 0.15 s |
| `f39f584`, with the other changes of release 0.3 | 600 s | 310k, 294k | 0.33 s |

1. With the rewrite alone, a busy machine still collapsed after 120 s at 32k writes/s. One step at a time moved 40 to 54 MB/s, and waited
   for a whole round of deletion. The stores' logs then copied 500 MB/s; survivors shared segments with new coded objects.
2. The preload of a snapshot's deletion read 2,048 history records for each 64 that the command deleted: 18% of the leader's loop. The scan
   read live chunks from RocksDB although they were cached, read history in every pass, and got one page per turn of a saturated loop.
3. The rate then still halved for 16 s after each rotation, with a flat profile. Deletions and relocations dropped the cached predecessor of
   each chunk, so nearly every commit waited for a background read, and every read waited behind it.

## Bytes written

The tool's `disk/B` was 7.7 while the logs appended 3.8. It sums `write_bytes` of the processes, and the kernel charges a whole folio for
each write to it. In a test, appends of 64 KiB to a file that had been written in parts of 512 KiB were charged 8.9 times their size, and
1.14 times after dropping its pages. The device's own counter showed 4.4 in the same run, with the file system's journal, so the tool now
prints that too. Streams now prefer spare segments that were written alike, which lowered the charge to 5.1 and did not change the rest.

## What remains

- **450k reads/s is missed, and so is it in the first minute.** At 21 µs per operation, the 8 gateways' loops allow 350k
  ([small-operations.md](small-operations.md)); 294k is 84% of that. The last run kept 95% of its own first minute, but only 87% of the
  best first minute of the three runs on disk.
- The rate still halves for up to 8 s after a rotation. Without that it would be about 7% higher. That shorter dip was not profiled.
- With 8 GiB, the meta servers took 10 µs per operation in the fifth minute, against 25 before. Ten minutes of it were not run again.
- A pass reads every extent of the changed regions: 5 to 7% of the leader's loop. A queue of recent writes would make that proportional
  to the writes, which matters for random writes to a much larger file on stores with little free space.
- Frozen snapshots still keep whole objects, and `rowan gc` and urgent passes skip all objects that snapshots hold.

Single runs in memory on a machine with a load average of 40 to 190. None had an error.

| Load | Result |
|---|---|
| 40 minutes, 256 MiB, 8 times that capacity, 5,000 writes/s, a snapshot every 20 s | The full rate. Live bytes (1.25 to 1.39 GB), compaction (12 to 13 MB/s) and the meta servers' share of the CPU time (28 to 30%) had no trend. |
| 2 GiB, open loop at 25k writes/s and 50k reads/s, 270 s | The full rate at the end, with 0.4% of the arrivals dropped and writes queued for up to 33 s. With only the first changes: 39%, and 43,881 errors. |
| 2 GiB, only writes, closed loop, 200 s | 68k falling to 22k writes/s while other programs' load tripled. No put was paced, and the longest write took 1 s. |
| No snapshots: 50% of the disks at 69,000 operations/s; 80% of the usable capacity at 34,500 | The full rates, at 8 and 27 appended bytes per byte, as before |
| A map of 1 TiB with one change per second | 0.046 cores, as before |
