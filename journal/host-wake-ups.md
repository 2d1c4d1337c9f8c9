# What wakes a slow host

## Problem

On [a quarter of the farm](quarter-farm.md) a task has about 600 more wake-ups than its requests explain. It lasts about 20 s there, so the guess was timers.

A temporary log of each loop turn and each fired timer confirmed it. `tools/farm_wave.py local --shape light --hosts 4` ran on 4 cores of a busy machine. With
`--server-rate 2 --site-rate 2` a task took 13 s, and timers alone woke a host's three loops 82 times per second. That is 1,000 times per task, and a third of their wake-ups.

| Timers that ended a sleep, per second and host | Before | With the reverted change |
|---|---|---|
| Each link's liveness check, every 100 ms while it has a call or a long poll | About 30 | About 5 |
| The check for silence, every 20 ms while a ping is unanswered | 16 | 14 |
| The live mount's drain of its signal rings, every 100 ms | About 9 | About 9 |
| Lease renewals, the sweep of open files, deadlines of calls that have completed, and others | About 27 | About 19 |
| All | 82 | 47 |
| All, in a wave with 2 tasks per second and host | 97 | 40 |

The log has a timer's duration and not its origin, so the rows are attributed by duration. Each column is one run.

## Cancelling the timers: built and reverted

92b32a7c computes a link's next ping from its state, and restarts that timer when input arrives, at most every 2 ms. An idle link cancels its deadline timer,
and the loop moves the system timer past a cancelled deadline. The table has an earlier version of it, which missed replies that took under 2 ms.

| The slow wave, per second and host, in three concurrent pairs | Before | After |
|---|---|---|
| Voluntary context switches of both mounts | 202, 247, 248 | 201, 197, 215 |
| Their CPU time, ms | 21.1, 23.6, 23.9 | 20.7, 21.1, 22.9 |

So it saves about 6% of the mounts' CPU time in such a wave, which is not much above the noise. Two simulation tests failed with it:

- `SlowLinkTest.FourReadersShareTheLinkWithoutStalls` at 2 Mbit/s. A read took 8.5 s or more for 11 of 260 seeds, against 3 without the change. Those runs open two or three more
  connections during their first reads. The one intended difference is that a call on a link with a long poll gets its ping after 100 ms, not after 0 to 100. The cause was not found.
- `WatchEventTest.OpenFilesSettleWithFewQueries/3`, with 1,926 queries for a limit of 1,800. That was not examined.

An earlier version failed `GatewayOverflowTest.GatewaysTakeReadsOnlyWhileTheSiteQueues` instead. Its limit is 140 MB, and 60 seeds gave 137 to 172 MB without the change and 136 to 169
with it. So these limits also fail for some seeds of the unchanged code, and any change of the RPC layer's timing draws again.

## The other wake-ups and faults

From tracepoints, for a default task on hosts that ran 16 tasks each, with a compositor mount of their own:

| Per task | FUSE requests | Context switches | Page faults |
|---|---|---|---|
| The release mount | About 440, of which 260 look up `current` | 604, and 25 for its disk cache | 440 |
| The live mounts' loops | About 130 | 300 | 428 |
| Their thread for stores | | 88 | 140 |
| Their floor writer, for 27 saves | | 35 | 7 |

A miss wakes the release mount twice, for the request and for the reply. Half of the live requests are the path walks of a kernel that caches no directory: 15 for a rename.

First touches of memory are the largest item on the farm's hosts, 11 to 16% of a machine. About half are pages of the kernel's cache for what the task reads. In a host's
first two tasks each mount faulted about 15 MB in: receive buffers, guessed pages, batches of the disk cache, fragments and the compositor's frames. No caller had much more than a quarter.

Not changed: the signal rings are drained so that other processes' signals cannot overflow them, and the 20 ms steps keep a host from taking its own pause for a server's.

## Inside the lock of the output directory

From the trace of FUSE requests and the code; the steps were not timed.

| Call | Waits while the kernel holds the lock |
|---|---|
| Create | A lookup at the leader; a flush of the floor; the commit; a flush |
| Rename | The commit; a flush. Both lookups are leased. |
| Unlink | The commit; a flush |

Only the create's first two steps could go. [task-exchanges.md](task-exchanges.md) has why each stays: the kernel checks an existing file itself, and an absent name is an answer that the floor must cover.
