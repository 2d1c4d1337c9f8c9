# Polling before a loop sleeps

## Problem

A round trip costs 105 µs to an idle virtual CPU and 17 µs to a running one, and a fresh read makes three or four. Earlier
attempts ([message-costs.md](message-costs.md), [render-wave.md](render-wave.md)) doubled single reads, but slowed writes
and raised the CPU of a render task by half.

## Policy

| Rule | Reason |
|---|---|
| Poll for up to 400 µs, while four of five waits are shorter than that, slept or polled | Counting only successful polls never starts: a chain is fast only once all of its nodes poll |
| Call `sched_yield` between polls | The kernel wakes peers and disk workers on the waker's core, which probably slowed the writes before |
| Stop for 10 ms to 1 s after losing the core for 500 µs | A sleeping loop preempts other work when its event arrives, and a polling one does not |
| Only while the work between two waits averages under 60 µs | A loop that works on batches already shares its wake-ups |
| Only with 8 or more usable cores | On a small machine the network stack and other nodes need them |

No rule was measured by itself. The setting `polling = false` turns a server's polling off.

## Measurements

An idle 32-core machine, one run each. The two halves of the table ran on different machines of that type, and
the second half also has a stricter first rule and OpenSSL's record layer, so compare only within a half.

| | No polling | Without the fourth rule | No polling | All rules |
|---|---|---|---|---|
| NBD 4 KiB reads/s, depth 1 | 4,257 | 8,529 | | 7,113 |
| NBD 4 KiB writes/s, depth 1 | 605 | 635 | | 532 |
| 250,000 operations/s: server CPU each, µs | 53 | 67 | | 57 |
| The same: read p50, ms | 3.2 | 2.3 | | 4.1 |
| Render wave, tasks/s | 94 | 104 | 72 | 71 |
| Machine CPU per task, ms | 109 | 151 | 138 | 152 |

Without the fourth rule, every loop under load polls away its idle time. That buys a lower median and perhaps a tenth more
tasks for 39% more CPU per task. With all rules a task costs 10% more, and single reads are 2.4 times as fast as
before polling and the other changes of [read-path.md](read-path.md). Writes gain nothing:
their waits for the disk are longer than the limit.
