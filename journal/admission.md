# Admission that follows the queueing delay

## Problem

A gateway admitted a fixed 1,024 requests (`overload.md`), a number that had to be tuned to the network. Each connection
could always start 16 more, a read of 1 MiB counted as much as one of 4 KiB, and sites had no such limit. With 3,000
connections to a cluster on one core, reads fell to zero and stayed there.

## Design

| Choice | Alternative, and why it lost (reasoned) |
|---|---|
| A limit on work in progress, adjusted by latency | Controlling only the wait before a request starts, as CoDel does, misses the queues at the leader and the stores. |
| A baseline per method and size, from mean latencies | The minimum is a cache hit, and says nothing about a read that needs three hops. |
| Start-time fair queueing over links | With "fewest in progress first", thousands of waiting hosts tie at zero, and a light one waits a whole round. |
| Requests stop counting after a few typical latencies | Otherwise one volume's election takes every slot. |
| Only hosts' file operations wait | Long polls, lease renewals and Raft would each need an exemption. |
| Deadlines on the server's clock | A remaining duration leaves out the socket buffers, which hold tens of thousands of requests. |

`tests/unit/rpc/admission_test.cc` models a bottleneck in virtual time. It showed that a baseline learned on a slow
network never came down during a lasting overload: a light host still waited 147 ms after the latency had returned to
2 ms. Short probes with a quarter of the limit correct that.

## Measurements

`tools/measure_overload.py --duration 3` on a quiet 32-core machine, with 6 gateways, 5 stores and one volume. One run per
row, so differences below 15% are noise. The light host's p99 on the idle cluster was 1.7 to 4.7 ms.

| Tolerated delay, starts per turn | Closed loop, operations/s | At 2x and 10x that load | Light host's p50 / p99 at 2x, ms | At 10x |
|---|---|---|---|---|
| 2 ms, 256 | 293k | 94%, 96% | 13 / 69 | 23 / 52 |
| 4 ms, 256 | 328k | 82%, 80% | 11 / 67 | 23 / 49 |
| 4 ms, 64 | 311k | 94%, 80% | 12 / 67 | 25 / 69 |
| **8 ms, 256** | 319k | 92%, 90% | 9 / 44 | 16 / 57 |
| 8 ms, 64 | 278k | 100%, 90% | 15 / 39 | 22 / 52 |
| 40 ms, 256 | 282k | 101%, 94% | 36 / 86 | 31 / 109 |

Throughput holds, but the light host's p99 is 9 to 24 times its idle value with 8 ms, and the target is 5. The guess that a
lower tolerance or shorter turns would close the gap was wrong. Fairness ends at the gateway: all of them queue at the
one leader of this volume, where a light host has no priority. A gateway at its minimum limit also takes the delay that
the others cause there for its baseline, which would explain why the tolerance matters so little; that is not confirmed.

## 3,000 connections on one core

| Build | Reads in successive seconds | Errors |
|---|---|---|
| 0.1, busy machine | 1,728, 385, 682, ... 220, 103, 37 | 11,978 |
| Admission alone, busy machine, unoptimized; five runs | 300 to 4,800 in four; one fell to 64 | 0 in four; 12,000 |
| With all changes below but the retry budget, quiet machine | 8,233, 10,911, 10,674, ... 12,853, 12,545, 12,486 | 0 |

In the run that fell, one gateway also stopped accepting HTTP connections; its log was not kept, and that did not recur.
Overload fed itself in five ways, whose remedies were not measured one by one:

| Feedback | Remedy |
|---|---|
| Every waiting connection pinged ten times per second | The server announces its queueing delay, and clients wait for twice that. |
| A link was replaced after 3 s of silence | It stays while the server's kernel acknowledges the pings. |
| A handshake was abandoned after at most 3 s, when the server had done its expensive half | Only the TCP connection has a short timeout. |
| A retried request competed with its abandoned attempt | The client cancels that, and its retries have a budget. |
| Lease renewals outnumbered reads about five to one | A host whose leases have saved it no request renews less often. That gave about 0.8 per read. |

## Against 0.1

At `d12f848`, the throughput at 2x and 10x of the peak was 74% and 76% in one run and 93% and 75% in another, so the 90%
above did not repeat. 0.1 completed 381k to 472k operations per second under the same overload, and this build 273k to 351k.
Each gateway had started a second worker then, which `5f6972c` ended. A lower `gateway.max_requests` buys the light host's
p99 with throughput: 55 ms at 283k with 4,096, 12 ms at 128k with 64, and 3.8 ms at 64k with 16.

## A loop for light sessions

The explanation above, that a light host queues at the leader and the stores, was mostly wrong. With 7 gateways, of which 6 were
overloaded, light hosts on the seventh had a median of 1.7 ms and a p99 of 14 to 23 ms. On the others they had 11 to 18 ms and
27 to 40 ms. A read needs several turns of its gateway's loop, and a saturated loop's turns are long.

| Option | Verdict |
|---|---|
| A lower limit, so that the queue stands at admission | Measured above: 12 ms costs more than half of the throughput. |
| Priority in the batchers and at the leader | Reasoned: messages still leave at the end of a long turn. |
| Move light sessions to a worker of their own | Kept. At twice the peak their median fell from 14.2 to 2.7 ms, and their p99 from 27 to 17 ms, one run each on a busy machine. |

## A floor for the limit

Gateways that wait for one leader see the same latency, but have different baselines. So some shrank their limits while others
grew: 329 to 1,812 requests in one run. The limit now stays above what the gateway has lately completed in 8 ms. In
`AdmissionTest`, a floor below twice the minimum delayed the learning of a new baseline, so it applies only above that. The
busy machine could not show its gain alone.

## On an idle machine

At `18c10b4`, 3 of 6 overloads kept the target of 90% of the peak, and the worst kept 71%. The peak is measured first, and falls as the
cluster ages. A light host's p99 was 3.6, 22 and 8 times its idle value at 2x, and 10, 14 and 17 times at 10x, against a target of 5. The
busy machine had met that only because its idle p99 was 8 to 22 ms. An append beside eight streams on the disk took 5.2 to 6.2 times its
idle time; in memory it had taken 2.3 times.

## Announced queues

The baselines above are gone: `slow-nodes.md` says why the limit now follows the queues that leaders and stores announce.

On an idle machine, throughput under overload is now 96 to 121% of the sustained rate. **A light host's p99 became worse**: 41 to 222 ms,
against 10 to 39 ms. The runs differ in more than admission, since the cluster now ages for 30 s first. But on a busy machine, an overloaded
gateway's limits summed to 5,000 to 12,000 requests, where the earlier limit had been 300 to 1,800. No leader or store announces a
lasting queue then, so the likely cause is the bursts of so many requests.

| Single runs on a busy machine, 3 gateways, 450,000 operations/s offered | Reads/s | Light host's read p99, ms |
|---|---|---|
| Default | 192k, 224k | 43, 60 |
| The gateway's own loop counts as a queue, with 8 ms tolerated | 146k, 212k | 294, 109 |
| `gateway.max_requests = 1024` | 155k | 21 |

The second row left the limit as high as before, and was dropped. The third cannot be the default: with 100 ms at all meta servers,
a gateway needs its rate times a latency of about half a second. Not tried: a tolerated queue at the stores below 50 ms, or their
longest queue in place of the median. The roofline is the idle p99, which needs priority at the leader and the stores.

## Utilization

The guess above, that bursts were the cause, was wrong. A trace on a 32-core machine showed limits of 35,000 to 90,000 requests, summed over
6 gateways. The leader was 90 to 98% busy but rarely announced 8 ms: a gateway has only two validation batches in flight, so the leader's
queue stands in the gateways. Each interval without a signal added half of the limit, and a step down removed only a share of 50 ms of completions.
Single turns then took 160 ms at the leader and 740 ms at a store.

| Single runs | Light host's read p99 at 2x and 10x, ms | Verdict |
|---|---|---|
| Only the two changes to the light worker below | 856, 86 | Not enough |
| A fixed limit of 700 requests | 16, 10 | It bounds the gain, but allows only 1,500 operations/s with 100 ms at the meta servers. |
| The gateway's own utilization as a pressure | 134 at 2x, on a busy machine | A gateway that waits for the leader is not saturated. |
| Leaders and stores announce their utilization. Above 80%, there or at the gateway, the limit returns to 10 ms of completions. | 14, 28 | Kept |

A delay lowers the utilization, so the limit still grows then. Batching keeps the leader 90% busy at 70% of its peak, so utilization
never takes the limit below its initial 512 requests. It is CPU time, so it misses a loop that waits for a core.

Two defects of the light worker were fixed too, and not measured by themselves. A host with a backlog sends in bursts, and between two it
was moved there: that worker served 15,000 reads instead of 1,700. And, by reading, a light read waited for the main loop's fetch of the same block.

In three runs on an idle machine, the light host's p99 was 11 to 19 ms, or 1.2 to 3.8 times the idle one. That idle p99, 5 to 10 ms, is measured
while background work continues; another machine gave 2.8 ms. With the fixed
limit, 12 of 16 ms were the wait for the leader, where a light host still has no priority.

Throughput was 93 to 115% of the saturated rate at 2x, and 96, 89 and 69% at 10x, which runs last. With closed loops in between, on a machine with
stolen CPU time, three overloads had 86, 90 and 96% of the mean of their neighbours, but 85, 85 and 69% of the first rate. So a part is the cluster's age.
