# What bounds the wave: flushes, the tail and a cold host's CPU time

## Flushes on one machine

The default wave keeps its one disk 98% busy, and each write waits for three flushes in series. A block trace had about 200 writes per task, of which 90 were of metadata, for a new
modification time or a new extent. So the guess was that cheaper flushes would bring most of the missing 40%.

Temporary switches removed each cost without regard to safety, so each row is an upper bound. Commit 6f942216 on an idle 32-core VM, waves of 5 s, with the variants taking turns:

| Tasks/s | Default | Recommended |
|---|---|---|
| No switch | 123, 116, 117, 118 | 168, 148 |
| The floor flushes the device through a clean file, and so writes no inode | 126, 119 | |
| The floor and all short log writes do | 122, 119 | 160, 161 |
| The floor and all log writes do, also those that allocate | 129, 126 | |
| No floor is written at all | 127, 129 | 179, 183 |
| An absent name waits for no floor | | 176, 158 |
| Release mounts do not poll | 112, 107 | |

**The guess was wrong.** Without any floor a write still takes 9.2 ms instead of 10.0, probably because the other logs then flush more often. No rule about floors or inodes can gain over 9%, and none was built.
The recommended wave writes 6.5 MiB per task, so its 148 to 168 tasks/s are 81 to 92% of the disk's 1,185 MiB/s.

The absent name is the one exact candidate, at 5% of the recommended wave. The leader would keep the version of the last removal for each hash of a name. Every path that removes names, and each query
loop's replica, would have to maintain that table.

The default wave is a closed loop, so its rate follows a task's whole latency: 160 ms of writes, 38 of small files, 28 of create and rename, and 15 of tiles. Pinned tasks need 13 ms for their small files.
The other 25 are [260 lookups of `current`](colocated-readers.md).

## The tail on many machines

The tail of 45 s on [a quarter of the farm](quarter-farm.md) was one machine. The report's "last hosts" average three machines over the first 19.5 s, which hid it.

| In the first 40 s | The last machine | The first |
|---|---|---|
| End of its wave, s | 66 | 34; the second to last, 44 |
| CPU time stolen by other guests, core-seconds of 160 | 97 | 5 |
| CPU time that it used | 52 | 118 |
| MB received | 1,060 | 7,700 |

So it lost 60%, not 38%. It also got only a third of the bytes out of each second that it ran, probably because a preempted virtual CPU holds up the others. It was
receiving in every interval, and no asset call of the wave took over 1.5 s. With 6,400 hosts the last machines also lost 60% or more. Only a scheduler can move such tasks.

## A cold host's CPU time

Ten new hosts on 2 cores of a busy machine, two of the farm's tasks each, over loopback. Times vary by 30% between runs, but their ratio to the task's own CPU time, about 55 ms, by under 10%.

| Release mount, per task; two runs | CPU time over the task's | Page faults | Requests to servers | MB |
|---|---|---|---|---|
| Default | 2.70, 2.71 | 2,800 | 683 | 25.8 |
| `--disk-cache-size 0` | 2.15, 2.04 | 2,000 | 712 | 25.6 |
| `--no-prefetch` | 2.42, 2.44 | 1,500 | 701 | 23.0 |
| Both | 1.90, 2.00 | 760 | 726 | 23.0 |
| The heap in huge pages, with three tasks each: without; with | 2.58, 2.75, 2.73; 2.79, 2.45, 2.58 | | | |

So the disk cache is a fifth of the mount, and guesses a tenth. The rest is 2,350 FUSE requests and 700 replies, at one context switch each way: the profile has no function of Rowan above 1%. The kernel fixes their
number, unless `current` or an absent name may be answered without a request. On the farm's hosts the same work costs three times as much, and the largest symbol is the clearing of the kernel's new pages for the files.

| Idea | Why not |
|---|---|
| A timeout on `current` within the lease | No kernel timeout survives a paused machine ([kernel-cache.md](kernel-cache.md)). |
| Push guessed pages into the kernel | It needs a worker thread for the page locks, and the credit would see no hits. |
| Write the disk cache's batches without their second copy | 3% of the mount, for up to 12 MiB of huge pages that stay allocated |
| Skip the read that finds the device empty | Under 1% |
