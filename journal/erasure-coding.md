# Erasure coding on the write path

## Problem

Three copies were the first limit of the render wave: halving the frame doubled its rate, and across machines each
gateway sent 20 MiB per task. They also make 2 PB cost 7.5 PB of disk. Objects are immutable, so parity needs no
read-modify-write, and there is no write hole.

## How a reader finds a range

An extent has an object id and a range, but not the object's size, and a fragment is a k-th of that size.

| Option | Verdict |
|---|---|
| A fixed stripe unit, such as 64 KiB | Needs no size. But parity is at least two units, so 256 KiB at 8+2 takes 1.5x, and 128 KiB at 4+2 takes 2x. A smaller unit splits most tile reads. |
| The size in every extent | Changes the chunk format, the differences that sites hold, and every answer. |
| The size in the low bits of the sequence | Each object would have a digest bucket of its own. |
| **k and the blocks per fragment in the id's placement field** | An extent stores 32 bits of it, and no cluster had more than 4,096 groups. No map format changes. |

The fragment index goes above those 32 bits. So a fragment is an ordinary object of a store's log, with its own id, and
replay, compaction and scrubbing did not change. The index keys and the digests use the group and the fragment index, but
digests hash the whole object's id. So members compare digests as before, and a store that rejoins a group at another
index does not take its old fragments for its new ones.

The writer pads an object to k equal fragments of whole blocks. That costs k × 2 KiB on average, 3% of an unaligned 256 KiB
write at 4+2, and spares every reader and repairer short and empty fragments.

Parity covers the blocks together with their checksums. Decoding therefore returns the writer's checksums, and a data
fragment is a slice of the buffer that three copies would have sent.

## Repair

Copies are the layout with k = 1, so the quorum (k + 1), the seal and the rule of two sealed sources are the same code.
What is new is that a listed object may not be restorable. Fewer than k fragments can be a put in flight, a failed put or a
loss. A pull passes over such an object only if the shard called it referenced *before* the fragments were read. Otherwise
the pull fails, after it has restored everything else, and the writer's watermark decides within seconds.
`specs/coded_placement_change.pml` has 2.9 million states, and fails without that rule, the quorum, the index, the
catch-up or the handover.

The model's first run failed on a claim that was too strong. A change must be able to finish with two members dead, or
such a group could never be repaired, and then readers find only k fragments until the next change.

A simulator test found that a reader with an old epoch could wait for a replaced, dead member while its replacement had
the fragment: only a store that lacks an object says that the epoch is stale. A failed read now retries if the epoch has changed.

Three fragments with one bad block each once made an object irreparable. A failed rebuild now bisects the rows until k
fragments, including the store's own, have a range intact. Reading every row singly would cost up to 1,024 calls per source.

## Measurements

One 32-vCPU VM whose 7 stores share one virtio disk, 4+2, three runs each.

### The threshold

fio over NBD with `gateway.min_coded_size=1`, MiB/s. Each point lasted only 0.8 s, and the variants took turns.

| Write | Copies | Coded | Ratio of the medians |
|---|---|---|---|
| 16 KiB, depth 1 | 7.9, 6.5, 7.7 | 6.5, 5.5, 6.1 | 0.79 |
| 32 KiB, depth 1 | 15.3, 13.2, 15.0 | 12.0, 12.1, 12.4 | 0.81 |
| 32 KiB, depth 4 | 42.5, 36.9, 47.9 | 31.0, 32.4, 41.5 | 0.76 |
| 64 KiB, depth 1 | 25.6, 19.0, 23.0 | 23.8, 20.1, 22.5 | 0.98 |
| **128 KiB**, depth 1 | 47.4, 31.3, 41.6 | 42.4, 35.9, 41.4 | 1.00 |
| 128 KiB, depth 4 | 101, 104, 114 | 93, 110, 116 | 1.06 |
| 256 KiB, depth 1 | 68, 51, 60 | 64, 62, 69 | 1.07 |
| 1 MiB, depth 1 | 122, 109, 124 | 153, 141, 155 | 1.25 |

Waiting for 5 of 6 flushes instead of 2 of 3 costs a fifth for short writes, and breaks even at 64 to 128 KiB. The higher
value also keeps the fragments of 8+2 at 16 KiB.

### The stores' streams

Waves of 7 s below `releases/N`, in random order on one cluster.

| Variant | Tasks/s | Log append p50 / p99, ms |
|---|---|---|
| Three copies | 88, 90, 89 | 6.4 / 24, 6.7 / 36, 6.7 / 42 |
| **Data cached, parity direct, bulk data in its own streams** | 103, 107, 102 | 5.4 / 21, 5.4 / 19, 5.6 / 18 |
| Without separate streams | 80, 103, 102 | 6.2 / 189, 5.4 / 38, 6.0 / 23 |
| All fragments direct | 66, 48, 99 | 8.9 / 99, 14 / 310, 5.8 / 24 |
| All fragments cached | 88, 108, 104 | 5.8 / 23, 5.2 / 17, 5.5 / 23 |

The guess was that direct writes would win, as they did for standby copies. But every frame is read at once, and then from
the disk. Separate streams help only the tail, since the one device serves them in order anyway. Writes of up to 16 KiB also
got packed objects of their own; that was not measured.

### Streams, and what is missed

At depth 16, 1 MiB writes reached 128, 342 and 411 MiB/s against 143, 240 and 299 with copies, and 256 KiB writes 203, 242
and 268 against 250, 223 and 236. With the wave's 1.16x, that misses the target of 1.5x. The coded wave writes about 630 MiB/s
to a disk that has reached twice that, so the bytes are no longer its limit.

### The choice of k

k follows the space: the widest layout with a spare failure domain, up to 8. Its price is availability. With a third of
the stores cut off, 68% of the objects are readable at 4+2, but 29% at 8+2 (calculated for 120 domains).

### With workers and transfer threads

At `d12f848`, alternating on a quiet 32-core machine. Streams are in MiB/s.

| Streams | 7 stores: copies | 4+2 | 11 stores: copies | 8+2 |
|---|---|---|---|---|
| 1 MiB, depth 16 | 571, 580, 537 | 829, 799, 821 | 543, 605 | 776, 766 |
| 256 KiB, depth 16 | 334, 322, 385 | 426, 433, 414 | 319, 347, 364 | 378, 392, 390 |
| 1 MiB, depth 1 | 104, 105, 105 | 127, 126, 136 | 98, 109 | 122, 135 |
| 256 KiB, depth 1 | 50, 53, 65 | 62, 55, 72 | 49, 55, 54 | 61, 64, 68 |

So 1 MiB streams reach 1.44x. 8+2 writes a sixth less than 4+2 but is no faster, which suggests that the number of flushed
fragments limits it rather than their bytes.

| Wave below `releases/N` | Tasks/s | CPU per task, ms | Task p99, ms |
|---|---|---|---|
| Three copies | 95, 99 | 115, 110 | 1,242, 1,309 |
| **Coded on the write path** | 110, 124 | 114, 109 | 1,107, 1,023 |
| Copies first, coded later | 99, 100 | 115, 109 | 1,107, 1,007 |

The wave deletes each frame at once, so the last row does not even include the cost of recoding.

### With the direct path and one stream per store

At `73299d6`, in alternating waves of 5 s on a quiet 32-core machine. Only coded writes take the direct path.

| Wave below `releases/N` | Tasks/s | CPU per task, ms | Task p99, ms |
|---|---|---|---|
| Three copies | 106, 103, 109 | 96, 97, 94 | 495, 570, 604 |
| **Coded on the write path** | 177, 174, 187 | 79, 79, 77 | 302, 310, 302 |
| Copies first, coded later | 108, 111, 117 | 96, 94, 89 | 570, 537, 512 |

With `--keep-frames` the recoding shows. This is one wave of 4 s through `current` each, while the disk was in its slow state
(`wave-accounting.md`), and then the time until the stores held 1.6 bytes per byte:

| Frames are kept | Tasks/s | Task p99, ms | CPU per task, ms | Afterwards, per task | Done after |
|---|---|---|---|---|---|
| **Coded on the write path** | 50 | 1,023 | 136 | | At once |
| Copies first, coded later | 54 | 1,275 | 157 | 136 ms, with the idle nodes' time, and 9.9 MiB written | 31 s |

So coding later doubles the CPU time and more than triples the bytes written, and has no better tail.

| Layout, one wave of 5 s through `current` each | Tasks/s | Task p99, ms | CPU per task, ms |
|---|---|---|---|
| Copies, 7 stores | 101 | 621 | 130 |
| 2+2, 5 stores | 101 | 503 | 118 |
| 4+2, 7 stores | 110 | 570 | 114 |
| 6+2, 9 stores | 115 | 478 | 115 |
| 8+2, 11 stores | 113 | 503 | 121 |

From k = 4 on, the bytes that a wider layout saves pay for its additional requests, so k can follow the space alone.

NBD streams of 1 MiB at depth 16 reach 840, 846 and 816 MiB/s against 572, 562 and 572, which is 1.47x. The disk is 95% busy, and
writes 1,260 MiB/s of fragments. Seven fio jobs that append 256 KiB with a flush each got 1,271 to 1,351 from it. The ratio is below 2
because copies are four times as long, and so need half as many requests per byte on the disk.

## Refilling a store

A wiped store first refilled at 21 MiB/s, against 108 with copies, which looked like a fault of the rebuild. Repeated on the same
busy disk, the rates were 107 and 95; repair yields to a disk whose writes are slow. In memory they are 133 and 424. A rebuild at
4+2 receives four bytes for each that it writes, so both take in 420 to 530 MiB/s. One run each.
