# Threads for an NBD export's small requests

## Problem

An export did 2.7 times Ceph RBD's deep 4 KiB writes (8 x 32) and 1.3 times its 16 KiB mix (8 x 16), against targets of 4 and 2. In the
mix its main loop was saturated: 33% of it sent replies, 7% received requests, and it did a fifth of the TLS. Requests below 16 KiB
all used its one link, and so one gateway worker, which was 80 to 90% busy with the writes.

## Experiments

Idle machines with 32 EPYC vCPUs, a new cluster for each run, and 2 s per workload after the fill. One binary had temporary switches.
Equal runs differ by up to a fifth. Rates are in thousands of operations/s, and each figure is one run.

| Variant, on two machines | Writes | Mix | Verdict |
|---|---|---|---|
| Unchanged | 29, 28 | 35, 46 | |
| Four threads receive and send | 28 | 47 | |
| They only send | 31 | 51 | |
| *Offloading*: a deep queue's requests of any size use the transfer threads, and none the main loop | 36, 39, 36 | 56, 57, 43 | Kept |
| That, and four threads receive and send | 37 | 58 | |
| That, and two threads receive and send | 37, 37, 40 | 62, 54, 54 | |
| That, but they only send | 36 | 56 | Kept. Receiving on threads needs read-ahead and a copy, and gained nothing. |
| Four threads, and calls to transfer threads wait for the end of the turn | 38 | 58 | No gain. Some of the other runs had this wait too. |
| That, with the cluster in memory | 40 | 56 | The disk is not the limit |
| Instead, four objects and four validations in flight | 35 | 53 | No gain |
| The kept variant, and `BatchGate` opens at a sixteenth, with four objects in flight | 42 | 60 | No clear gain |
| The kept variant with up to eight objects of 160 KiB | 47 | 66 | See below |
| The kept variant, and servers poll under load | 45 | 73 | See below |

The last three rows ran in a minute in which every variant was faster, so the candidates were repeated in turn:

| Third machine | Writes | Mix | Verdict |
|---|---|---|---|
| Offloading, send threads, polling for a single link, objects of 160 KiB | 33, 37, 41 | 58, 65, 72 | |
| Without the polling | 37, 39, 40 | 58, 60, 60 | Kept: 10% of the mix |
| Without the send threads | 37, 37, 41 | 55, 50, 62 | Kept: 16% of the mix |
| **Without the smaller objects** | 39, 39, 39 | 65, 66, 68 | Chosen |
| Small writes on four transfer threads instead of two | 37, 38 | 55, 62 | No gain |

The guess that large objects make a queue pass gateway, stores and shard as one convoy was wrong: smaller ones gained nothing.

### Polling for a single link

Servers stopped polling at 16 requests in progress on a worker ([small-operations.md](small-operations.md)). Now four of them must be
of a second link. This gives the saving for a lone deep queue back: an import costs its gateway about 60 µs per file instead of 30,
on cores that were idle. At 69,000 operations/s from three links per gateway, an operation cost 108.5 µs against 106.5 on another machine.

## Result

`tools/benchmark.py --only block --duration 6`, alternating. Ceph ran once there; on the second machine it had 12.4k and 37k.

| | `5eb44a7` | Now | Ceph RBD | Ratio, before and now |
|---|---|---|---|---|
| 4 KiB write, 8 x 32 | 30.9k, 30.9k, 32.0k | 30.8k, 40.0k, 38.8k | 11.6k | 2.7, 3.3 |
| 16 KiB mix | 44.6k, 44.7k, 49.6k | 47.2k, 64.3k, 61.1k | 35.2k | 1.3, 1.7 |
| 4 KiB read, 8 x 32 | 91k, 120k, 130k | 131k, 131k, 165k | 46k | 2.6, 2.8 |
| 1 MiB write, depth 16 | 767, 831, 893 | 550, 803, 891 | 465 | 1.8, 1.7 |
| 1 MiB write, depth 1 | 155, 192, 188 | 129, 139, 162 | 154 | 1.2, 0.9 |

The new build had the machine's first run, whose fill was slow on three of the four machines. The last row's loss is unexplained: none
of the changes above applies at depth 1, and the build also has new compaction and admission.

## What remains

Both targets are missed, by 17% and 13%. With the export's polling off, these were the busiest threads, in µs per operation:

| | Rate | Gateway worker | Export's main loop | Leader | Roofline of the busiest |
|---|---|---|---|---|---|
| Writes | 37k | 15.8 | 13.6 | 12.8 | 63k |
| Mix | 54k | 13.6 | 13.2 | 16.9 | 59k; 74k if the leader's batches grow |

So no thread limits the writes any more. They are a closed loop, whose 256 requests take 6.5 ms through seven threads and two flushes, in
batches that each thread finishes before the next starts. The mix is near the limit of the leader and of the main loop, whose profile is
now coroutine frames and calls between loops. A session per connection would divide that loop, but `--exclusive` needs one session.
