# The cost of a 4 KiB operation

## Problem

At one shard's share of the peak, 69,000 operations/s with 10 reads per write, an operation cost the servers 94 µs on 12 busy cores,
against 42 µs when they were saturated. The targets were 45 and 25 µs. On an idle machine with 32 cores it cost 177 µs.

## Roofline

The steps that the design requires, without batching. Half of the reads miss the gateway's cache.

| | Read, hit | Read, miss | Write | Mean of the mix |
|---|---|---|---|---|
| Messages that carry payload, or answer one that does | 2 | 4 | 8 | 3.5 |
| Messages of the validation or commit, and of Raft | 6 | 6 | 6 to 8 | 6.1 |
| Flushes | 0 | 0 | 6 | 0.55 |
| Index records: 3 on stores, and an object's and an extent's on 3 meta servers | 0 | 0 | 9 | 0.8 |
| KiB through a server's cipher and socket | 4 | 12 | 28 | 9.8 |
| KiB to or from a store's file | 0 | 4 | 12 | 2.9 |

A message that travels alone is three system calls (`send`, `epoll_wait`, `recv`) and one wake-up. Only the last two rows cannot be
shared by a batch. At 2 GB/s for the cipher, and as much again for copies and checksums, they cost about **11 µs**.

The runs without polling below fit `CPU = 27 µs + 45 µs x socket writes of servers per operation`, to within 12%. The 45 µs include the
receiver, and the flushes and records that come with a put or a commit. So 45 µs per operation allow 0.4 socket writes, against 2.2 at
the start, and 25 µs are below the constant term: that needs less code per request, not larger batches.

## Experiments

An idle machine with 32 EPYC vCPUs; `tools/measure_sustained.py --duration 10 --size-mib 512 --snapshot-interval 0`; one run each of one
binary with temporary switches. These have `--rate 69000 --gateways 4 --stores 7`, on disk.

| Variant | CPU, µs | Socket writes/s | Puts/s | Disk bytes per byte | Read p50, p99, ms | Write p50, p99, ms |
|---|---|---|---|---|---|---|
| Unchanged | 177 | 152k | 13.2k | 22.7 | 1.6, 4.8 | 3.6, 8.1 |
| No polling while requests arrive in batches | 125 | 151k | 14.0k | 24.1 | 1.6, 6.1 | 3.2, 8.2 |
| No polling; the base of the following rows | 124 | 143k | 13.3k | 22.4 | 1.8, 3.7 | 3.6, 6.1 |
| 2.5 ms between a gateway's objects | 107 | 141k | 4.6k | 12.9 | 1.3, 2.3 | 3.7, 5.6 |
| 1 ms between its validations | 120 | 121k | 13.9k | 23.6 | 1.9, 6.7 | 3.2, 8.1 |
| 0.5 ms between the turns of gateways' loops | 112 | 120k | 11.5k | 21.1 | 2.1, 3.9 | 4.0, 6.2 |
| The same for all servers | 85 | 76k | 9.9k | 18.7 | 3.6, 6.7 | 5.2, 7.7 |
| That for gateways and meta servers, and 2.5 ms between objects | 75 | 71k | 4.1k | 12.3 | 3.2, 5.5 | 5.3, 7.7 |
| 1 ms between all turns, 1.5 between validations, 4 between objects | 57 | 47k | 2.7k | 10.1 | 5.1, 9.2 | 9.4, 13.2 |

Closed loop with 8 gateways and 5 stores, in memory:

| Variant | Reads/s | CPU, µs | Of that in gateways, stores, meta servers |
|---|---|---|---|
| Unchanged, two runs | 262k, 254k | 58.7, 60.5 | 25.8, 25.6, 8.2 |
| ThinLTO, two runs | 278k, 262k | 54.2, 57.8 | 24.9, 24.3, 6.8 |
| No admission limit | 269k | 56.7 | 25.2, 23.7, 7.8 |
| That, with 4 ms between objects and 1 ms between the turns of stores and meta servers | 272k | 51.7 | 23.7, 23.1, 4.9 |

ThinLTO gains 4 to 8%, for a build of 180 s instead of 124 s, and was not adopted. In memory, a fifth or more of a store's time is in
io_uring's workers, because tmpfs does not support `RWF_NOWAIT`.

## Why writes cost more in release 0.2 than in 0.1

They had gone from 88 to 133 µs. Only writes, closed loop, in memory:

| Variant | Writes/s | CPU, µs | Of that in stores |
|---|---|---|---|
| Unchanged | 96k | 158 | 88 |
| No polling | 113k | 95 | 38 |
| No admission limit | 111k | 129 | 69 |
| No erasure coding | 93k | 162 | 88 |

Coding was the first suspect, and wrong. Without polling the cost is near that of 0.1. The likely reason is that a store of 0.2 has several
loops, which pass each large put between them in short steps, so each takes its load for a serial chain and polls. 0.1 itself was not run again.

## What was built

The figures are from idle machines with 32 vCPUs and AVX2, one run of 10 s on 512 MiB for each row. Other guests shared the host, and
closed-loop rates of one binary differed by up to a third between runs. So the counts are more reliable than the rates.

| `--rate 69000 --gateways 4 --stores 7` | CPU, µs | Of that in gateways, stores, meta servers | Puts/s | Disk bytes per byte | Read p50, p99, ms | Write p50, p99, ms |
|---|---|---|---|---|---|---|
| Unchanged | 142 | 51, 57, 34 | 10.5k | 18.7 | 1.8, 7.2 | 5.0, 11.7 |
| No polling while several requests arrive in one read (failed) | 147 | 52, 53, 42 | 13.3k | 23.0 | 1.4, 4.4 | 3.4, 6.5 |
| That, and objects wait up to 2.5 ms | 134 | 52, 39, 43 | 5.2k | 13.7 | 1.2, 2.5 | 3.6, 6.1 |
| **The load level, and objects wait up to 5 ms** | 106 | 48, 31, 26 | 3.5k | 11.3 | 1.4, 2.5 | 3.9, 7.6 |
| That with `batch_delay = "1ms"` | 59 | 27, 20, 12 | 2.2k | 9.0 | 3.5, 7.6 | 10.2, 14.7 |
| That with 2 ms | 48 | 22, 17, 9 | 1.9k | 8.6 | 8.3, 15.5 | 16.3, 22.3 |

### The load level

The first rule was local: stop polling while a read returns several requests. A store or follower mostly gets one at a time even
at this rate, exactly as in a serial chain, so they kept polling. Only a gateway or site knows the concurrency. Requests therefore
carry a level in a header byte that only responses used, and each hop lowers it, so that leader and follower cannot keep each other loaded.

| One gateway | Operations/s with polling, without under load | CPU, µs | Read p50, write p50, ms |
|---|---|---|---|
| Depth 1, 10 reads per write | 3,285, 3,350 | 2,160, 2,119 | 0.18, 1.29 and 0.18, 1.25 |
| Depth 32, 2 reads per write | 23.6k, 21.3k | 341, 142 | 0.74, 2.56 and 0.79, 2.82 |

So one caller loses nothing, and a lone deep queue on an otherwise idle cluster loses a tenth.

### The wait for small writes

A fixed interval would hold a closed loop of depth 8 to 8 writes per interval, and a threshold on the rate would oscillate around it.
Waiting for a quarter of the requests in progress needs neither. At depth 32 it halved the puts, from 6.4k to 3.2k per second,
and cost 2% of the rate.

| Closed loop, 8 gateways, 5 stores, in memory | Reads/s | CPU, µs | Puts/s |
|---|---|---|---|
| No wait | 187k | 53.1 | 10.9k |
| Up to 2.5 ms | 210k | 48.7 | 6.5k |
| Up to 6 ms | 253k | 42.1 | 3.5k |

These rows read tmpfs on the loop, and stores took 17 µs without a wait against 26 in the earlier runs. That change was not run by itself.

The wait was first per volume. `BatchGate` is per worker, so the objects of all volumes leave in one turn, to the same placement
group. They share a socket write and a flush without a new message type. Likewise, the reads of one turn already share a socket write,
and frame handling has no symbol above 1% of a profile, so a request with many reads was not built.

### Rejected

| Option | Result |
|---|---|
| `batch_delay` by default | It comes near the CPU target only at six times the read latency. A render task waits for each read, and at this load the cores are idle anyway. When saturated, 1 ms gave 39.4 µs against 40.5, and 241k reads/s against 320k. |
| Validations wait 1 ms for half of the requests, and `meta.max_batch_rate = 3000` | 102 µs against 134 while followers still polled, but twice the read latency. Saturated: 40.5 against 42.1. |
| 12 gateways instead of 8 | 313k reads/s at 48.8 µs, against 331k at 38.9 |
| Two workers per gateway | 296k at 49.4 µs |
| 12 gateways and 3 volumes on 3 leaders | 284k at 63.8 µs |

### Later attempts

At 69,000 operations/s as above, one run each on one idle machine. None gains a tenth, and none was kept.

| Variant | CPU, µs | Of that in gateways, stores, meta servers | Read p50, ms |
|---|---|---|---|
| Unchanged | 106.5 | 48, 32, 26 | 1.46 |
| No term polls under load | 106.2 | 47, 32, 27 | 1.31 |
| That, and one validation in flight | 100.4 | 46, 30, 25 | 1.47 |
| `SCHED_BATCH`, so that a woken thread preempts no other | 106.5 | 49, 31, 27 | 1.36 |

Saturated, huge pages for the heap gave 35.8 and 35.9 µs against 34.3 and 37.6 on a busy machine. Objects of at most 160 KiB gave 395k reads/s
at 32.9 µs against 366k at 35.0 on an idle one, in the last 2 of 10 s, which is within the noise. New profiles of a gateway and a store had
no function of Rowan above 3.3%, so a request with many reads was again not built.

### What remains

When saturated, an operation costs 39 µs: 21 in gateways, 13 in stores and 5 in meta servers. The gateways' threads and the leader's are
all busy, and more of them only make the batches smaller.

| Share of the CPU time | Kernel | Cipher and OpenSSL | Copies | Rowan's code | Allocator |
|---|---|---|---|---|---|
| Gateway | 31% | 17% | 8% | 35% | 3% |
| Store | 50% | 13% | 8% | 18% | 3% |

Rowan's own code is 7 µs in gateways and 2 in stores, and no function of it has 3%. Without any of it, and without the meta servers,
25 µs would remain. So that target needs fewer bytes through cipher, copies and sockets, not fewer steps. A record layer of our own
gained 8% and was rejected ([tls-cipher.md](tls-cipher.md)). With AVX-512 and 18 operations per socket write of a gateway, 2 gateways
and 4 stores took 25.4 µs in memory on a busy machine, at a median latency of 39 ms.

With `--volumes 8` at 69,000 operations/s, 9.2k puts shared 5.6k flushes per second, and an operation cost 164 µs, of which 75 in meta
servers. The wait per volume was not run with that load, so the gain of the shared gate by itself is unknown.

## Ten minutes

`tools/measure_sustained.py`, one run each, in thousands of reads/s. The build has the compactor of
[shard-compaction.md](shard-compaction.md), but not its change to RocksDB's compaction trigger.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| On disk | 266 | 223 | 46 | 136 | 60 | 81 | 35 | 41 | 23 | 71 |
| Disk bytes per byte | 4.7 | 6.5 | 18.1 | 12.4 | 20.1 | 18.7 | 23.6 | 21.5 | 26.3 | 16.2 |
| The disk's utilization, % | 85 | 97 | 40 | 64 | 44 | 54 | 36 | 34 | 21 | 55 |
| In memory, 8 GiB | 335 | 309 | 300 | 210 | 102 | 103 | 79 | 64 | 49 | 36 |
| Meta servers' CPU per operation there, µs | 6 | 8 | 9 | 14 | 25 | 26 | 33 | 40 | 51 | 71 |
| `375f99c` on disk | 278 | 79 | 58 | 90 | 94 | 82 | 113 | 33 | 84 | 43 |

`375f99c` refused most writes from the fourth minute on, which is why it reads more. In its first minute it took 43.2 µs per operation,
against 43.3 now, so the changes above gain nothing measurable at saturation on disk, except for 4.7 bytes per byte against 6.1.
The host took 0.6 cores from the new build's run, and none from the old one's.

The guess was that a volume of 8 GiB would hold its rate, because a snapshot interval overwrites less of it. It only fell later: in every run
the rate falls once the stores reach 9.2 times the volume's size. In memory it was still falling at the end, while the meta servers
used 2.8 cores and the read median had risen to 56 ms. That points to the leader's compaction work as a second limit, and was not profiled.

## NBD

Deep 4 KiB writes reach 37k/s, and four times Ceph would be 56k. The export's loop and one gateway thread are each about 80% busy, so
the gateway takes 20 µs per write, and one thread of it allows 50k. An earlier run of release 0.2 had 44k and 39k. Whether the wait for
small writes costs that tenth was not isolated. In the 16 KiB mix, the export's loop and the gateway's main loop are saturated. The former
spends 57% of its time in the kernel, and 20% in waking other threads. [nbd-threads.md](nbd-threads.md) has what was built since.
