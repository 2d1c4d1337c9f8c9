# Lookups of `current` on the caller's core

## Problem

A default task of the wave needs 38 ms for its small files, and a pinned one 13 ([wave-limits.md](wave-limits.md)). So each of its 260 lookups of `current` takes 96 µs, nearly all of it wake-ups
between cores, and a polling thread spends as long. The request cannot go, because no answer may depend on a kernel timeout. In [the roofline](mount-threads.md), a server on the caller's own core took 11 to 16 µs.

## Design

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who runs on the caller's core? | A `SCHED_IDLE` thread that reads the device and answers | `ColocatedWriter` for each caller: a second core must still poll, so it saves no CPU time. |
| The device has one queue, and a thread on another core sees a request first | The other threads do not read while such a reader has done so within 60 µs. They check that every 100 µs. | A thread that sleeps on the device costs the caller an interrupt per request. |
| A starved reader may hold another caller's request, or a lock | A monitor thread restores its priority after 1 ms without progress | The loop or the permanent thread as the monitor: either may wait for that lock. |
| When? | For root's mount with 8 or more cores, of which one is idle, after 8 lookups of one thread | On a busy host, `ColocatedWriter` was [a loss](busy-hosts.md). |

## Result: reverted

The commit "Answer lookups of current on the caller's core" has the code, and the next one reverts it. A 32-core VM that ran nothing else, with the variants taking turns.
Runs with * lost 0.6 to 2.4 cores to other guests.

| | Without | With the readers |
|---|---|---|
| One caller of `stat`, thousands per second | 29, 29, 32 | 40, 30, 37 |
| 4 callers | 109, 117, 117 | 107, 107, 112 |
| 16 callers | 332, 310, 323 | **110, 118, 124** |
| One task per host with 250 small files: tasks/s; median `stat`, µs | 14, 19; 68, 54 | 19, 23; 28, 23 |
| 8 tasks per host with 250 small files, tasks/s | 79*, 71* | 87, 65* |
| The default wave, tasks/s; median `stat`, µs | 116, 117; 82, 78 | 114, 95*; 92, 104* |
| The same with an early start, and longer idle or standby times | | 113, 96*, 114, 122, 116, 90* |

The estimate of 8% for the wave was wrong. One caller per mount gains a fifth to a third, and the wave's lookups did not get faster at all. Neither that nor the loss with 16 callers was traced. The suspects are readers that
take each other's requests, and servers' threads that the scheduler wakes on a reader's seemingly idle core. A version for a single caller, as on a workstation, may be worth another try.

## Kept: an earlier start of the device threads

0.4 always had a reading thread. 0.5 started it after 512 lookups within 50 ms, and its cold start's p99 was 1.14 times as long. With 8 or more cores, 32 lookups within 8 ms now suffice.
Smaller hosts keep the old rule, because the thread's extra wake-up was [27% of their cold mount](mount-threads.md#threads-only-while-current-is-busy).

| The default wave, without colocated readers | 512 in 50 ms | 32 in 8 ms |
|---|---|---|
| Cold start p99, ms | 220, 224 | 189, 192 |
| Tasks/s | 116, 117 | 103 with 0.2 cores stolen, 115 |

## The other losses against 0.4

For absent names and for the cold read of 1 MiB, both versions make the same system calls, and about the same requests and page faults. One run of 250 absent names lasts 25 ms, which is where `ColocatedWriter` starts.

| Per second, three runs | With `ColocatedWriter` | Without |
|---|---|---|
| Absent name x1 | 10,100; 8,700; 4,100 | 12,400; 12,900; 3,800 |
| Cold `stat` x1 | 4,400; 5,600; 3,200 | 3,300; 3,600; 2,200 |
| Absent name x16 | 13,900; 14,200; 13,600 | 11,900; 13,300; 10,200 |

So it probably explains the loss of one caller, and it stays for its gain in `stat`. The losses of 16 callers and of the cold read remain unexplained.
