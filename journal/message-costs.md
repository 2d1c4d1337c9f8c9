# Messages and wake-ups under the peak load

## Problem

With 10 gateways, 6 stores and 8 client threads at depth 1,024, the servers spent 96 µs per operation, half of it in the
kernel. The largest symbols were the wake-up of the peer (12% of a gateway) and the context switch. At depth 4,096 the same
cluster did twice the work at 52 µs: the cost is per message, and a message carried few requests.

"Quiet" is an otherwise idle 32-vCPU machine without AVX-512. Each figure is one run of 3 or 4 s, and the hypervisor took
up to 7 cores during some, so differences below 15% are noise.

## Kept

| Change | Without | With |
|---|---|---|
| No cached map for short reads without a lease: reads/s, server CPU per operation (quiet) | 116k, 112 µs | 140k, 96 µs |
| Reno instead of the host's BBR: gateway CPU per 1 MiB write (busy machine) | 5.4 ms | 3.1 ms |
| The same, 1 MiB fill and single 4 KiB writes per second (quiet) | 201, 538 | 172, 524 |

- Under Zipf writes a hot block's cached map is nearly always stale, so the speculative fetch was wasted, and the shard
  lists a few extents as cheaply as it compares versions.
- BBR paces each burst with a timer, and the profile on the busy machine showed the timer interrupts. The gain did not
  repeat on the quiet one. A lossy long link would prefer BBR, so 0.2 sets Reno only on loopback. There the peak load
  gave 392k and 386k reads/s with it, against 360k and 380k with BBR ([read-path.md](read-path.md)).
- Two small objects in flight per volume instead of eight make objects larger, and each object costs records on six
  servers. It was not measured by itself. It costs latency: writes took 1.7 times as long as reads in the closed loop,
  against 1.5 at `baseline`, and deep NBD writes did not gain (21.3k before, 20.7k after, quiet).

## Tried without gain (quiet)

| Experiment | Reads/s | Server CPU per operation |
|---|---|---|
| Reference | 140k | 96 µs |
| Each loop sleeps until 150 µs, or 400 µs, after its last wake-up | 128k, 138k | 99 µs, 92 µs |
| One validation, two commits and two objects in flight | 118k | 98 µs |
| Reference with 8 gateways, 5 stores and depth 2,048 | 187k | 58 µs |
| Responses to a busy connection at most every 500 µs, or 1,500 µs (commit 4a13240, reverted) | 168k, 136k | 62 µs, 69 µs |
| Three volumes on three leaders, depth 4,096 | 150k | 68 µs |

The guess was that delaying a write would halve the messages. In a closed loop it only moves the queue, and the loops
that matter were too busy to sleep. The guess that the one leader was the limit was wrong too: its thread is always
busy, but its batches grow.

| Polling in every process, NBD at depth 1 | Reads/s | Writes/s |
|---|---|---|
| None (three runs) | 2,065 to 2,455 | 524 to 559 |
| Always, for 300 µs | 4,301 | 372 |
| Adaptive, for 100 µs | 1,294 | 391 |

Polling slowed writes, probably because the kernel wakes a disk worker on the core that keeps polling. Servers do not poll.

## Not tried

- Flushing on the event loop when it is idle saves four of a write's wake-ups, but a stalled disk would stop heartbeats.
- Overlapping the payload flush with log replication needs a second log entry to keep I2, and so a third flush.
- Sending and encrypting large frames on other threads. One gateway thread is now the limit of a stream.
