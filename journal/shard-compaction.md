# What the shard's compaction moves

## Problem

At `375f99c` the compactor never read the stores' fill, so half-full stores refused writes. It scanned a volume's whole map for as long
as the volume changed (half a core at 1 TiB), and never moved an extent that a snapshot held. [The stores' side](store-steady-state.md)
removed the errors, but halved the rate.

## Slices or objects

The first version rewrote a file in aligned slices of 1 MiB, once a slice's share of its objects' space exceeded a limit. That keeps the
map small. But under skewed writes most garbage is in young objects, and each rewrite also copied the slice's cold bytes.

A throwaway model counted bytes: 131,072 blocks, Zipf 0.99, objects of 8 writes with 3 copies, rewrites in 4+2, a pass every 0.5 s, and
writes of 1.43 times the volume per minute. Each cell has the bytes that compaction writes per byte written, and then the peak space over
the volume's size.

| Limit on the space ratio | By slice | By object | By object, or the slice if half of it moves | That, and objects younger than 2 s are spared (chosen) |
|---|---|---|---|---|
| 1.1 | 34.7; 1.6 | 9.5; 1.6 | 9.1; 1.6 | 6.7; 1.7 |
| 1.2 | 20.8; 1.7 | 5.3; 1.7 | 6.0; 1.7 | 4.6; 1.8 |
| 1.4 | 10.3; 1.9 | 3.2; 1.9 | 3.9; 1.9 | 2.9; 1.9 |
| 1.7 | 5.4; 2.3 | 2.2; 2.2 | 2.7; 2.1 | 2.0; 2.2 |

Taking the whole slice costs up to a fifth more, and keeps the map from fragmenting for good. Age comes from the gateways' watermarks at
the previous pass, so no record needs a time.

The real cluster, in memory on a busy machine, at 1,550 writes/s on 7 stores. Bytes that the stores append per byte written, as the mean
of the second half of single runs of 100 to 160 s:

| Live data over the capacity | By slice | By object, limit 1.3 at a fill of 85% | Limit 1.2, and copies without garbage count too (chosen) |
|---|---|---|---|
| 50% of the disks (512 MiB) | 9.3 | 8.4 | 6.5 |
| 80% of what `status` shows (1 GiB) | 50 | 29 | 33 |
| 80% of the disks (1 GiB), overloaded | 92, at 770 writes/s | 70, at 170 writes/s, with timeouts | 70, at 710 writes/s |

The gain is smaller than the model's. The shard's copies did fall to half, but at these fills the stores' log compaction copies 4 to 6
bytes for each of them. The middle column was a mistake: a least limit of 1.1, and leaving whole copied objects alone, need more space than
there is at 80%.

## Full disks at the real rate

An idle machine with 32 vCPUs; `tools/measure_sustained.py --stores 7 --gateways 4 --size-mib 1024 --snapshot-interval 0 --duration 140`.
One run each, both at the same time. No operation failed, and no arrival was dropped.

| Live data | Options | Share of the offered rate | Bytes appended per byte | Read p99, write p99, ms |
|---|---|---|---|---|
| 50% of the disks | `--rate 69000 --capacity-ratio 3` | 100% | 8 to 11 | 15 to 29, 20 to 56 |
| 80% of what `status` shows | `--rate 34500 --capacity-ratio 2.18 --in-memory` | 100% | 26 to 29 | 11 to 22, 210 to 350 |

80% of the disks is 93% of what `status` shows, because of the reserves. At 70 bytes per byte, half the rate would need 900 MB/s of
appends. That was run only in the reduced form above, which settled at a ninth of the full write rate.

## Snapshots

A new snapshot holds every object that has one live extent. So under a schedule, no object that survived its first snapshot was ever
compacted. In the model (writes of 3 times the volume per snapshot interval, two snapshots kept, rewrites in 3+2, limit 2), space reached
17.9 times the volume after 14 intervals. Moving the live extents of sparse held objects bounded it at 7.8, for 0.07 bytes per byte.
The real cluster fell to 22% of its rate within eight intervals, and was still falling. With the change, three such runs dipped until the
first snapshots had rotated out, or not at all, and then held their rate.

Such a copy frees nothing until the snapshots rotate, and a mirror or a site transfers it again. So it requires that a snapshot has
expired, and stops at a fill of 95%, and at the volume's size in extra space. References from history count once per version of a chunk,
so a held object looks fuller than it is. In the model, an exact count would lower the peak only from 7.8 to 6.7.

### The peak load with a snapshot each minute

`tools/measure_sustained.py --duration 400` on the idle machine: 2 GiB, 5 stores (2+2), ten times the volume's size. One run, in which the
extra space was still limited to half of the volume's size.

| Interval ending at, s | 40 | 80 | 120 | 160 | 200 | 240 | 280 | 320 | 360 | 400 |
|---|---|---|---|---|---|---|---|---|---|---|
| Thousands of reads/s | 323 | 316 | 248 | 67 | 40 | 125 | 90 | 108 | 215 | 111 |
| Bytes appended per byte | 3.0 | 4.1 | 6.1 | 10.6 | 18.1 | 8.5 | 9.6 | 10.5 | 6.4 | 8.6 |
| Bytes written to disk per byte | 5.5 | 7.5 | 8.4 | 14.8 | 25.1 | 10.5 | 13.7 | 23.5 | 11.8 | 14.4 |

The targets of 90% and of 5 bytes per byte are missed, and the limit is space. The load writes 3.7 times the volume per interval, and each
snapshot keeps the garbage that exists when it is taken. In the model with 2+2, the three versions need 7.6 volumes at 1.9 bytes of
compaction per byte, and 9.1 at 1.0. New objects may take 8.6. So the stores run at over 90%, where they pace puts and their own compaction
doubles the bytes. The roofline of this design is about 3 + 1.3 bytes per byte before log compaction and metadata.
Three versions without garbage would take about 4 volumes. [snapshot-compaction.md](snapshot-compaction.md) reaches that, and the rules of
this section now apply only to frozen snapshots.

### Streams

The shard notes live reads of 128 KiB or more that meet at least five extents, and rewrites those slices once they are idle. Files that
nobody streams take no extra space. `tools/measure_compaction.py stream`: half of a file's blocks are overwritten under four snapshots.

| Overwritten over new | First stream | Three later streams |
|---|---|---|
| Before; 256 MiB, busy machine | 0.64 | 0.46, 0.42, 0.31 |
| After; 256 MiB, busy machine, two runs | 1.04; 0.92 | 1.09, 0.93, 1.06; 1.85, 0.98, 0.65 |
| After; 512 MiB, idle machine | 0.87 (1,347 MiB/s) | 1.15, 1.05, 1.14 (1,650 to 1,693 MiB/s) |

The stores grew by 449 MiB for the file of 256 MiB. The first stream precedes the rewrite, so the rewrite alone gains only a quarter on
the idle machine. The builds also differ in their read paths, and why the first stream improved was not examined.

## Work in proportion to change

Commits note the regions of 16 MiB that lose an extent. A pass examines those, and sweeps 16,384 further records, plus one per KiB of new
garbage. A reverse index from objects to extents would need no sweep, but would double the writes of the hot path.

`tools/measure_compaction.py map 1024 10240`, in memory on a machine with a load average above 100: the busiest meta server took 0.064 cores
at 1 TiB and 0.060 at 10 TiB. In a profile the shard's loop had 0.023 cores, and the server's three idle groups about as much.
Most of the rest was RocksDB's compaction. The first guess, that it was left over from building the map, was wrong: a longer wait changed
nothing. Each checkpoint, every 5 s, flushes a tiny table, and every fourth rewrote the next level. Waiting for 12 tables lowered the server
from 0.068 to 0.046 cores at 1 TiB (one run each of 120 s, at the same time). A replacing import of 200,000 files took 80 s with either.

## A step that never finished

In the soak (seed 203, `cache_size` 32M) the stores filled with 300 MiB live, and never recovered. A step examined a whole region of 64
chunks, and a log of small appends has thousands of objects there. Their records did not fit into the cache together, so the step
failed all 16 attempts and then read on the loop. Leaders handed over, and each successor began the same step again. A step now ends after about
1,024 records and keeps a cursor, and a load of records completes in batches of 256.
