# The stores' background work under sustained load

## Problem

At `375f99c`, log compaction caused 5.4 of the 8.7 bytes written per byte, and half-full stores refused writes. With 50
million objects, a lookup made 2.5 reads on the loop, a restart compared every bucket, and the orphan sweep never ended.

## Compaction

A busy log tolerates garbage of 1.7 times its live bytes, and at most 65% of its slack. Compaction runs for a quarter of the
time at first, and without pauses at 80% of the slack. From there puts are paced by its measured rate, for at most 400 ms each.
Survivors have their own segments.

Bytes copied per byte put, in the simulator, with 9 of 10 overwrites on a tenth of the objects (two seeds):

| Live bytes over capacity | Emptiest victim first | Weighted by the square root of age | Weighted by age (chosen) |
|---|---|---|---|
| 10% | 0.067, 0.064 | 0.073, 0.067 | 0.087, 0.081 |
| 50% | 0.61, 0.61 | 0.38, 0.38 | 0.26, 0.26 |
| 75% | 2.77, 2.74 | 1.97, 1.99 | 1.79, 1.81 |

The lazy threshold and the separate survivors were not measured by themselves.

69,000 operations/s on a 1 GiB volume, with 3 GiB on 7 stores, in memory, on 8 cores. These are single runs, and the machine
was busier during the old one. The new one still had the square root, and an earlier form of the pacing.

| Interval ending at | 20 s | 40 s | 60 s | 80 s |
|---|---|---|---|---|
| Bytes written per byte, old | 4.2 | 8.7 | 18.9 | 12.8 |
| New | 3.7 | 8.3 | 9.8 | 8.6 |
| Log compaction in MiB/s, old | 24 | 84 | 170 | 166 |
| New | 15 | 104 | 64 | 59 |
| Thousands of operations/s, old | 68.0 | 66.2 | 44.6 | 66.5 |
| New | 68.7 | 68.9 | 66.1 | 56.0 |

Both dropped arrivals. The old run had its errors after 80 s, when the new one had ended. Both needed urgent reclamation by the
shard, probably because dead ranges of live objects filled the stores, which log compaction cannot free.

## Pacing by live bytes

So a store that is over 85% full, and has had a deletion within 15 s, also paces puts: its free space must last 2 s. Writers then
settle at the rate at which the shard frees space. The store does it, because it alone sees all writers. Relocations are not delayed.

| The same load, single runs | Errors | Last fifth, over the first rate |
|---|---|---|
| Pacing (with 4 s), and the old shard compactor, 100 s | 0 | 53%, with writes queued for half a minute |
| Pacing, and a shard compactor that follows the fill, 80 s | 0 | 100%; puts were delayed only in the first 24 s |

Pacing alone trades errors for queues, and it postpones the refused put that starts urgent reclamation. A horizon of 4 s also delayed
a small log whose deletions kept up.

## Repair

Two stores exchange the digests of the buckets that either has changed lately, and one digest of all the others. If that is
equal, the comparison is complete. Otherwise they go four times further back, and in the end list everything. So the history
is a hint, and needs no format. A tree of digests was not built: it needs a new table, or a scan at each start.

## The orphan sweep

It checks the buckets that received puts, and scans locally after a purge. A sweep of all objects remains, after a start and for
2% of the time, because every store that confirmed a deletion may lose it in a crash.

## A restart with 50 million objects

`tools/measure_store_restart.py`: 3 stores on one disk and 8 cores, 22,000 operations/s, and a kill with 5 s of downtime. The objects have
one byte each, so this measures the index and the comparison, not the payload's cache. Single runs; the machine was busier during the old one.

| Read p99 in ms | Before the kill | Worst 5 s (median second) | Worst second | Worst second before the kill |
|---|---|---|---|---|
| `375f99c` | 15 to 36 | 906 | 1,107 | 51 |
| New | 3.8 to 5.1 | 6.8 | 19 | 12 |

The restarted store used 47 s of CPU in 35 s, against 36 s before. That was not profiled.

## Costs per operation

At 69,000 operations/s on 7 stores, before any compaction, the stores take 32 µs per operation, for 0.15 puts, 0.13 flushes and 0.44
reads. That is 54 µs per request, and a flush serves only 1.14 puts. A put changes two index records. With compaction running, RocksDB's
background threads take 11% of a store's CPU, io_uring's workers 10% (in memory, every `RWF_NOWAIT` read fails), and `send` 5%. No single
step dominates, so a gain needs fewer and larger requests from the gateways.

## What failed

- The first version was reverted for a test that counted a broken write lease. A paused leader, already replaced, had counted a break
  that could not commit. It now confirms its leadership first.
- Staging hedged only after 10 s on a stalled disk. Hedging as soon as the catalog calls a store dead gains nothing, because such a store
  keeps sending heartbeats. A timeout per read would fail every copy on overloaded disks. So a store fails its reads only if none of
  them completes within a second.
- Pacing only the puts that had capacity did nothing: a saturated log blocked every put first.
- Loading index entries after the write made a put wait for the disk twice. They are now loaded during it.
- With lookups off the loop, a store with a stalled disk delayed a publish by 16.5 s, because a read waited for the index before it
  looked among the pending puts. It now looks there first, and a lookup times out after 1 s.
