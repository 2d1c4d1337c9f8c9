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
