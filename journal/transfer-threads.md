# Threads for a client's bulk data

## Problem

An NBD export read 870 MiB/s with 1 MiB requests at depth 16, which is 0.44 of Ceph RBD. Its one thread was saturated. Of that
thread's time, 25% went to sending on the Unix socket, 21% to receiving from TCP, 11% to page faults, 9% to copies in user
space and only 6% to AES-GCM. So no single copy was worth a factor of 3. And one link reaches only one worker of a gateway,
which needs about as much CPU time per MiB as the export does.

The figures here are CPU time per request from `schedstat`, in single runs of 2.5 s on a 512 MiB volume. The machine was
overloaded three times, which inflates all of them, so only their ratios count.

## Roofline

One connection is a byte stream, with one sender and one receiver at a time. fio needed 560 to 590 µs per MiB to receive, and
the export 440 µs to send, of its 1,770 µs in all. So one connection can gain a factor of about 3.1, and fio is then the limit.

## Options

| Option | Verdict |
|---|---|
| Move each bulk connection to a thread, below `Link` | Reasoned: it keeps a mount's leases, but the link still ends at one gateway worker |
| A session for each NBD connection | Reasoned: it gains nothing for one connection, and `--exclusive` needs one session |
| Threads with an `RpcClient` each, below `ServerPool::Attempts` | Kept. Sequence numbers, floors, leases and retries stay on one loop, and mounts use it too. |
| Send a backlog of replies from a worker thread | Kept. A single reply is still sent by the loop. |
| `vmsplice` and `splice` instead of `sendmsg` | Reasoned: the socket would refer to the buffer's pages. A proxy that splices keeps them after the socket is empty, so reusing a buffer could change data that has been sent. |

## Results

Per request, in µs. The second figure of a pair is with every request spread.

| Workload | The export's loop | Busiest transfer thread | Sending thread | Busiest gateway | All gateways | fio |
|---|---|---|---|---|---|---|
| 1 MiB read, depth 16 | 1,770 → 353 | 376 | 244 | 846 → 1,061 | 2,141 → 2,665 | 562 → 593 |
| 1 MiB write, depth 16 | 1,873 → 530 | 356 | | 5,078 → 2,199 | 5,078 → 4,996 | 676 → 758 |
| 16 KiB mix, 8 x 16 | 58 → 53 | 14 | | 83 → 55 | 83 → 124 | 30 → 30 |
| 4 KiB read, 8 x 32 | 21 → 32 | 6 | | 14 → 21 | 14 → 48 | 14 → 21 |
| 4 KiB write, 8 x 32 | 47 → 51 | 9 | | 49 → 28 | 49 → 76 | 17 → 19 |

The transfer threads alone take the loop's share of a 1 MiB read from 1,770 to about 600 µs, and the sending thread to 353.
The read-ahead used three gateways before, too.

The guess that deep queues of 4 KiB would gain was wrong: a call to another loop costs as much as the TLS and the batched
system calls that it saves, and the gateways' batches shrink. So requests below 16 KiB stay on the loop. Their cost there is
spread thinly over coroutine frames and the NBD sockets' system calls; no function has 5%. A busy export now moves them too
([nbd-threads.md](nbd-threads.md)).

## Throughput

`tools/benchmark.py --only block --duration 8` on a quiet 32-core VM, in three alternating rounds, in operations per second.
`d12f848` always used several gateways, and also has erasure coding, so the gain in writes is not the threads' alone.

| Workload | `7f4a767` | `d12f848` | Ratio of medians |
|---|---|---|---|
| 1 MiB fill, depth 16 | 261 / 281 / 268 | 871 / 852 / 804 | 3.2 |
| 4 KiB read, depth 1 | 7,963 / 8,411 / 7,999 | 4,170 / 4,493 / 2,975 | 0.52 |
| 4 KiB read, 8 x 32 | 113k / 121k / 111k | 77k / 68k / 71k | 0.63 |
| 1 MiB read, depth 16 | 1,083 / 1,090 / 1,094 | 1,654 / 1,710 / 1,870 | 1.6 |
| 4 KiB write, 8 x 32 | 23k / 30k / 35k | 25k / 29k / 33k | 0.96 |
| 16 KiB mix | 12k / 25k / 40k | 36k / 42k / 39k | 1.6 |
| 1 MiB write, depth 16 | 136 / 255 / 300 | 478 / 649 / 847 | 2.5 |

The same fio job read 2,865, 2,770 and 2,480 MiB/s from `nbdkit null`, which only sends zeros. That is 2.5 times `7f4a767`, so
the target of 3 is above what it reached through one socket. Rowan is at 62% of it. By the CPU times above, the next limit is
the busiest gateway, which had only a third of the data in its cache.

## One gateway or several

The tables above have every thread on another gateway. That divides what an export has written among several caches, so its
later small reads miss. On the same machine, with a volume that fits one gateway's cache, one run of 1 s each gave:

| Operations per second | Several gateways | One gateway |
|---|---|---|
| 4 KiB read after the fill, depth 1 | 1,904 | 4,932 |
| 4 KiB read, 8 x 32 | 21k | 38k |
| 16 KiB mix | 8.3k | 13k |
| 1 MiB read, depth 16 | 684 | 800 |
| 1 MiB write, depth 16 | 369 | 162 |

One gateway adds workers only once a worker has used 90% of a core for 0.5 s, which an overloaded machine hardly allows. That
is the likely cause of the last row. An export now uses several gateways only if round trips take 1 ms or more, as between
the virtual machines where one pair carries a fifth of what a machine can.

## Costs outside the threads

- **A busy export changed its gateway every few seconds**, because its own load made every other gateway look better. Runs in which
  it moved read 1,679 MiB/s and did 21k to 30k of the 16 KiB mix; one in which it stayed, 3,390 and 52k (with other polling
  settings too). A gateway's only session now stays.
- Each write scanned all writes in progress for one that a previous process had begun: 9% of the export's loop at depth 256.
- Each reply from a transfer thread had its own `sendmsg`, and each batch of requests ended with a failing `recv`.

The last two were not measured by themselves.

## What stays on a mount's loop

- A write that returns its host's leases, which only the granting gateway worker can accept. Other writes are spread
  (`render-wave.md`).
- A release's blocks. They are already spread over near sites, and each further link would add handshakes to a cold start.

## Release 0.1 beside Ceph

Alternating runs at `cf645d4`.

| Workload | Rowan | `baseline` | Ceph RBD | Ceph RBD, two copies | Ratio to `baseline` | Ratio to Ceph (target) | Ratio to two copies |
|---|---|---|---|---|---|---|---|
| 1 MiB fill, depth 16 | 202 / 225 / 281 | 154 / 182 / 184 | 425 / 407 / 421 | 336 / 659 / 531 | 1.24 | **0.53** (1) | 0.42 |
| 4 KiB read, depth 1 | 4,787 / 5,228 / 6,285 | 1,498 / 1,379 / 1,707 | 1,408 / 1,509 / 1,534 | 1,445 / 2,124 / 2,310 | 3.49 | 3.46 (3) | 2.46 |
| 4 KiB read, 8 x 32 | 96k / 93k / 121k | 64k / 55k / 74k | 23k / 24k / 21k | 29k / 48k / 57k | 1.50 | 4.20 (3) | 1.98 |
| 1 MiB read, depth 16 | 850 / 871 / 908 | 848 / 656 / 848 | 1,989 / 2,245 / 1,867 | 1,844 / 2,210 / 2,256 | 1.03 | **0.44** (1) | 0.39 |
| 4 KiB write, depth 1 | 655 / 350 / 579 | 424 / 331 / 529 | 424 / 464 / 304 | 520 / 522 / 560 | 1.37 | **1.37** (3) | 1.11 |
| 4 KiB write, 8 x 32 | 31k / 23k / 25k | 24k / 24k / 32k | 13k / 13k / 7k | 19k / 19k / 16k | 1.04 | **2.01** (5) | 1.34 |
| 16 KiB, 91% reads, Zipf, 8 x 16 | 34k / 27k / 30k | 26k / 21k / 30k | 26k / 28k / 30k | 46k / 34k / 42k | 1.15 | **1.08** (3) | 0.71 |
| 1 MiB write, depth 16 | 254 / 260 / 269 | 230 / 196 / 242 | 363 / 363 / 442 | 630 / 519 / 635 | 1.13 | **0.72** (1) | 0.41 |
| 1 MiB write, depth 1 | 136 / 127 / 100 | 111 / 112 / 103 | 139 / 147 / 165 | 201 / 186 / 211 | 1.14 | **0.86** (1) | 0.63 |
