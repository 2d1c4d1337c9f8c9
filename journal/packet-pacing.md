# Sharing packets between gateways, stores and hosts

## Problem

The whole farm, with 120 machines that each ran a gateway and a store, made 538,000 operations per second on one volume, or 21% of what a twentieth of it predicted.
Each machine sent 11,000 to 15,000 packets per second in both runs. So packets per operation decided.

| | A twentieth | The whole farm |
|---|---|---|
| Operations per second and machine | 21,500 | 4,500 |
| Packets per operation, with TCP's acknowledgements | 0.6 | 2.5 |
| Reads that hit the gateway's cache | 44% | 19% |
| Requests admitted per gateway, of 1,170 | | 456 |

A gateway's 120 links to stores each carried about 30 reads per second, and its loop was 37% busy. Batches grow with a loop's turns, but this queue was in the network.

## Roofline

A machine has 293 links: to 53 hosts, to 120 stores and from 120 gateways. At the peak each of the stores' carries about 90 reads per second. To stay under 12,000 packets, a link
may write only every 25 ms. That is as long as the queues already were.

## Options

| Option | Verdict |
|---|---|
| Gateways' caches that add up | Reasoned. Each version of a block is read ten times, by ten of 120 gateways. Routing by block needs a link from each host to each gateway, and a peer's cache is no nearer than a store's. |
| Fewer stores for one volume's small objects | Reasoned. A third of the stores would save a quarter of their machines' links, and triple their bytes. |
| The copy whose link writes next | Reasoned. Only one copy is in a page cache. |
| Two hops, through 11 relays | Reasoned. Twice the hops at 2.2 reads per packet. |
| `batch_delay` by default | It delays each of a read's four turns, also on a network without a queue. |
| Pacing only the replies to hosts | Reasoned. Linux acknowledges every second small segment that no reply follows, so both directions must wait. |
| **A least interval between a link's writes, which follows the network's queue** | Built: `WritePacer`. The first frame after a pause never waits. |

| Signal for the queue | Verdict |
|---|---|
| TCP's smoothed round trip | Reasoned. It includes delayed acknowledgements. |
| The one-way delay, from the frames' times | Reasoned. A baseline that tolerates drifting clocks forgets a standing queue within seconds. |
| The latency of reads | Reasoned. It includes the disk. |
| **A ping in every sixteenth write, less the link's shortest call and the store's announced queue** | Built. The estimate is a median, so a slow store does not count. |

Two other rules had to allow for the waits. Admission lowered its limit to what a gateway completes in 10 ms, while a request spent 100 ms in transit, which shrank the batches further.
It now adds four intervals. And a link that writes every 30 ms is silent for one hedge delay, so that delay grows by one interval.

## Measured

One gateway, 120 stores and 53 sessions with 1,170 operations in flight, uniform over 768 MiB, on a busy machine. An HTB class limits the packets of the gateway's links, in both directions
together. One queue keeps bursts together, which many machines do not, so the first rows already share more packets than the farm did. One run each.

| Packets per second | Build | Operations per second | Read p50 / p99, ms | The gateway's writes per operation | Its CPU time per operation, µs |
|---|---|---|---|---|---|
| 17,000 | Before | 12,060 | 99 / 155 | 0.62 | 44 |
| | Up to 30 ms, with admission and hedging | 15,220 | 75 / 132 | 0.44 | 34 |
| 8,000 | Before | 3,420 | 336 / 554 | 1.42 | 91 |
| | Up to 10 ms, alone | 4,010 | 294 / 386 | 1.05 | 77 |

The first guess of 10 ms came from the quarter of the farm, whose links had four times the rate.

## The leader in that run

Its three query loops were 73% busy at 489,000 queries per second, and a quarter of their time was page faults. Each write outdates a chunk of 2 KiB in every replica, and the old copy stayed
in the cache until its eviction. `RecordCache::Discard` frees it at once. A busy shard now also gets all but two of its machine's cores, instead of half. [Its own packets](leader-packets.md) are paced too.

The leader also wrote 38 checkpoints while its followers wrote 9, because it counted every published copy of a chunk as dirty bytes. It now counts an eighth.

| 30,000 reads and 10,000 writes per second on a fragmented volume of 1 GiB, for 10 s; one run each | Page faults of the leader | Its memory, MB | Checkpoints |
|---|---|---|---|
| Before | 101,000 | 421 | 12 |
| `Discard` | 44,000 | 246 | 12 |
| Also, an eighth of the dirty bytes | 59,000 | 264 | 3 |

The loops' CPU time did not differ by more than the noise of that busy machine. The rest of the shard's loop is flat, and mostly misses of the CPU's cache.

## A backlog after an outage

All hosts reach the first gateway that returns. Advice moved only later requests, and a gateway that has just failed requests reports no load for 10 s, so after an outage there was none.
A host now compares the admission waits that gateways announce, once its own exceeds 1.2 s, and takes its requests along.

| 24 hosts and 8,800 queries, of which one of four gateways serves 550 per second, in the simulator | Until the last answer, s |
|---|---|
| Only that gateway (calculated) | 16 |
| A move only to gateways that have not failed this host | 11.7 |
| To any that answers quickly | 7.8 |
| An even division (calculated) | 4 |

Nearly all hosts leave within a second, so the first gateway is then idle until some return. With many gateways that costs little.
