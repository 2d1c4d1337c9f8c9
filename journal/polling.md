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

No rule was measured by itself. The setting `polling = false` turns a server's polling off, and `--no-polling` a client's.
[busy-hosts.md](busy-hosts.md) measures a mount's on a busy host.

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

## Single commits

An unlink or `chmod` passes the mount, the gateway, the leader and a follower in both directions, and one flush. It took 1.35 ms on
a busy machine, where that flush takes 0.19 ms. On tmpfs it still took 1.06 ms, so the cost was wake-ups. Each loop waits longer
than 400 µs for such a chain, and so never began to poll.

| Median on that machine in µs, one run each | `fchmod` | 4 KiB write |
|---|---|---|
| Polls of 400 µs, after work of under 60 µs | 1,582 | 3,053 |
| Polls of 3 ms | 1,004 | 2,978 |
| The same after work of under 300 µs, since waking a peer and submitting a write are work | 592 | 1,785 |
| The same without `sched_yield` | 670 | 1,576 |
| That on tmpfs | 275 | 494 |

With such bounds every loop of a moderately loaded cluster would poll all the time. A loop cannot tell a serial chain from a light
concurrent load, and hints from the session, gateway, Raft and store layers would have been four mechanisms. So the long polls
depend on what they cost: they need 16 cores, of which at most 35% are in use by `/proc/loadavg`. Polling threads count as running,
so they cannot push a machine beyond that.

| Quiet machine, two runs | `fchmod` | 4 KiB write | Local flush |
|---|---|---|---|
| Without long polls | 631, 625 | 1,528, 1,500 | 105, 133 |
| With them | 505, 477 | 863, 796 | 117, 107 |
| With them, on tmpfs | 284 | 523 | |

Three round trips between running threads (17 µs each), one FUSE request (30 µs) and one flush would take 190 µs. The three
members' flushes share one disk here, and add 200 µs instead of 110.
