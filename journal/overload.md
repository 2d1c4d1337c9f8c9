# Overload, and background work on the leader

## Admission at the gateway

`admission.md` describes what has replaced this fixed limit.

A gateway admitted up to 32,768 requests, and all of them share its validation and commit queues in arrival order. At twice
the peak load a light client therefore waited behind everybody, and throughput fell.

A gateway now admits about 1,000. The rest stays in the senders' own connections, and each connection may always have 16
in progress. Alternating runs of `tools/benchmark.py --only load --duration 6`, `baseline` against all changes together:

| At twice the peak | `baseline` | Now |
|---|---|---|
| Reads/s, as a share of the closed loop's | 59%, 65%, 65% | 106%, 121%, 129% |
| Read p99 of a light client | 2,751, 1,879, 1,879 ms | 66, 69, 53 ms |

A build with only the cipher, cache, packing and network changes had no collapse on a smaller cluster, but a light client's write
p99 of 947 ms and 276 MB per gateway, against 77 ms and 111 MB with the limit (one run each, busy machine).

The light client still waits as long as an admitted request does, ten times its idle latency or more. Closing that gap
needs priority in the batchers and in the connections to the stores, which was not built. A lower limit would shorten
the wait, but small batches cost throughput (`message-costs.md`).

## Compaction

In a 22 s run of the peak load, reads fell from 130k/s to 68k/s when the compactor's pass began. It emptied every object
below 80% utilization, in 4 KiB pieces on the leader's loop, although most were about to lose more blocks.

A volume with 20,000 commits between two passes now keeps objects down to 50%, and is not defragmented until it is quiet.
A periodic pass also pauses for as long as each step took. A 24 s run then stayed between 118k/s and 214k/s without a drop
at a pass; it had 8 gateways and depth 2,048, so only the shape compares. The price is up to twice the live bytes for a
busy volume. `rowan gc` and a full store still compact at once. Moving the copying to the gateways would free the leader
altogether, and was not built.

## Checkpoints

Before a checkpoint, the record cache was flushed in one step: five seconds of dirty chunks and object records. It is now
flushed 512 records at a time. This was not measured by itself, and the copy in `WriteBehindStore::Checkpoint` still
blocks the loop.

## Shorter turns, and a lower limit

A request needs several turns of a gateway's loop, so a connection now starts at most 32 requests per turn. At twice the
peak, one run each on an idle 32-core machine:

| | Reads/s | Light client's read p50 / p99, ms |
|---|---|---|
| No limit per turn (two runs, with and without polling) | 432k, 383k | 18 / 78, 20 / 71 |
| 32 per turn | 415k | 17 / 37 |
| 12 per turn | 416k | 16 / 38 |
| On a slower machine: 32 per turn | 354k | 24 / 76 |
| The same with `gateway.max_requests = 256` | 297k | 6 / 21 |

The median is the admitted requests divided by the throughput, so only the lower limit moves it, for a sixth of the
throughput. It is not the default, because a gateway on a network with milliseconds per hop needs 700 requests in
progress. A limit that follows the measured latency would serve both, and was not built. With the defaults, three later
runs gave a p99 of 41, 33 and 33 ms, against 44, 61 and 73 before and 1.6 when idle: 5 times idle is still far away.
