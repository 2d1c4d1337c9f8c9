# Short calls beside bulk data

## Problem

One connection carried everything between two processes, so a log append waited behind every megabyte of a frame, on each
hop. It also waited, in each of its turns of each event loop, for the encryption of all streams.

## Measurements

`TMPDIR=/dev/shm tools/measure_overload.py --only streams --duration 3` on a quiet 32-core machine: short appends through
a mount that also writes eight streams. Two runs of each.

| | Append when idle, p50, ms | Beside the streams, p50 / p99, ms | Streams, MiB/s |
|---|---|---|---|
| One connection | 1.56; 1.33 | 17.7 / 22.8; 15.6 / 21.9 | 372; 377 |
| A second one for frames from 64 KiB | 1.35; 1.29 | 4.35 / 8.37; 4.03 / 7.00 | 371; 375 |
| **Also 256 KiB of bulk I/O per turn** | 1.43; 1.66 | 3.19 / 4.79; 3.17 / 6.24 | 325; 356 |

Pacing costs the streams about a tenth here. On a disk it cost less than the runs differ (369 and 306 against 348 and 342).

## Choices

- **The lane follows the size of each frame**, not the method. So a read's request is short and only its response is bulk,
  and a new method needs no declaration.
- **Two connections, not interleaved pieces on one.** Pieces would still queue in the socket's buffer, and share its losses.
- **They fail together**, so calls keep the semantics of one connection. The second opens only after 1 MiB of bulk data,
  which most links never carry.
- **One-way messages stay on the first**, because Raft's appends are efficient only in order.

## Tried and removed

Commit c8be8ab split large frames over four connections where a round trip took 0.5 ms or more. Between the virtual
machines of the reference cluster, four plain TCP connections carry only 0 to 30% more than one, because the limit is each
machine's tunnel. That does not pay for the reassembly and its copy. Rowan itself was not measured there with striping.

A hop still receives a whole frame before it acts on it. Instead of forwarding pieces as they arrive, bulk data now
takes only one hop (`direct-path.md`).

Reno is no longer forced: its gain had not repeated (`message-costs.md`), and between those machines Reno, CUBIC and BBR
are equal within the noise.
