# The speed of the render wave and of live mounts

All figures are from an otherwise idle 32-vCPU machine. Rates vary by about 20% between runs there, so a single run
shows only a larger difference than that. `docs/performance.md` has the current figures and the rooflines.

## Where the time goes

With leases, a render task costs 150 ms of CPU: stores 37, gateways 35, meta servers 19, sites 7, the task itself 17,
and 35 for the mounts and the kernel. A gateway is one thread, and by these figures the one that serves two of the four
hosts is near saturation. Its profile is flat: wake-ups of the receiver in `sendto` 9%, `memmove` 9%, AES 7%.

Wrong guess: that the 260 lookups of `current` in a task would limit the wave. Leases had already removed
most of their cost (`leases.md`), and the write path takes far more.

On a live mount the kernel caches nothing, so a call sends two requests per path component. A leased request takes about
30 µs, and one that needs a quorum round about 500 µs. Every row was therefore decided by how many were leased.

## Changes

One run each of `tools/benchmark.py --only file --duration 4 --file-scale 0.5`, in operations per second. Each column
adds one change to the previous one. The first three already include polling.

| Workload | Leases after 2 s | After 200 ms, unless revoked | Directory prefetch |
|---|---|---|---|
| Absent name, 1 / 16 processes | 1,621 / 1,272 | 1,536 / 1,499 | 9,896 / 7,985 |
| Cold stat | 756 | 796 | 772 |
| Cold `ls -lR` | 661 | 931 | 1,361 |
| Stat at depth 16 | 63 | 251 | 750 |
| 1 MiB cold read | 274 | 412 | 438 |

**Quiet period.** Files are mostly written once and read soon after, when a fixed 2 s still forbids a lease. The first
attempt granted after 200 ms, and went back to 2 s for any key that had been revoked. It did nothing for cold stats:
the lookup before the first create in a directory takes a lease, which that create revokes, so every new directory
counted as contended. The period now starts at 100 ms and doubles, up to 2 s, while revocations are less than 4 s apart.
A key that is written periodically thus soon causes no more revocations than before.
Cold stats then rose from 772 to 6,545 and cold reads from 447 to 852 (medians of three), now that the prefetch could
work on them. That build also had parallel lookups and faster servers, so the gain is not this change's alone.

**Directory prefetch** needs no change to the protocol. A listing that is read while the directory's lease is held stays
valid as long as that lease, and answers every absent name. Siblings are looked up 128 at a time, so that they share a
round trip, and each gets its own lease. Every fourth miss pays for one fetch, which bounds the waste in a huge directory.
Leased attributes also answer GETXATTR for an inode without extended attributes, which `ls -l` asks for every file. The
depth-16 row cannot have gained from this change; its run shows how noisy a one-second row is.

**No leases on files whose directory is being emptied.** The kernel looks a name up before it unlinks it, so `rm -r`
took a lease and revoked it for every file. No gain was measured (363 before, 333 to 344 after): the workload lists the
tree first, which leases every file anyway. A tree that was not listed has not been timed. The rule was removed when
an unlink began to return its own leases.

**Polling.** A mount polls for 60 µs before it sleeps, while that keeps succeeding. Without it and with it: absent names
6,507 and 9,896, `ls -lR` 617 and 1,361, depth 16 588 and 750, render wave 64.9 and 67.1 tasks/s at the same CPU per
task. Rows that wait for servers were level or up to a quarter lower with it, which one run cannot tell from noise.

**Polling in the servers**, for 1 ms, was tried and dropped. Creates rose from 154 to 231, and from 303 to 445 with 16
processes, but the render wave stayed at 69 tasks/s while its CPU per task rose from 140 to 216 ms (one run each).

**A fourth gateway**, so that no two hosts share one, gave 71.7 tasks/s against 68.0 and 76.7 with three. So the busiest
gateway is not the only limit, as was first assumed; what else holds the wave at 70% of the disk limit is still open.

## The gap that remains: busy directories

A create or an unlink changes its directory's times, so the directory is not leased. The kernel sends two GETATTRs for
it, as permission checks, and a LOOKUP, and each needs a quorum round before the commit. It holds the directory's lock
for all but the first, so 16 processes in one directory are hardly faster than one. These options were only reasoned
about:

| Option | Why not |
|---|---|
| Check permissions in the mount, from leased permissions | FIFOs and sockets would go unchecked, and FUSE passes no capabilities (`fuse.md`) |
| Answer the GETATTR with leased permissions and old times | It cannot be told from a `stat`, which would be stale |
| Read the caller's system call from `/proc/PID/syscall` | That takes a lock which `execve` can hold while it waits for this mount |
| Kernel timeouts within the lease's term, with invalidation | A timeout starts when the caller wakes, not when the lease was checked, so a pause at that point outlasts the lease. The same rules out caching `current`. Since built as an option (`kernel-cache.md`) |
| Leases of 2 ms that a writer waits out | Saves one or two of four rounds, and delays other hosts' writes |
| A lease that survives its holder's own changes, with the new attributes in the commit's reply | The most promising: one round instead of four. Built since (`writer-leases.md`) |

Deep paths and `ls -l` stay far behind the peers for a related reason: those answer from the kernel's cache for a second,
whether or not another host has changed the name. A release mount has that speed without the staleness.

## Release 0.1 beside all peers

One machine, alternating runs of 20 s at `cf645d4`.

| System | Tasks/s | Cold start p99, ms | Machine CPU per task, ms | Steal cores |
|---|---|---|---|---|
| Rowan | 61.3 / 64.8 / 60.0 | 155 / 96 / 166 | 150 / 141 / 147 | 1.9 / 0.4 / 1.2 |
| `baseline` | 38.9 / 25.4 / 51.4 | 894 / 569 / 419 | 219 / 274 / 183 | 1.6 / 3.3 / 0.1 |
| MooseFS | 52.0 / 53.3 / 26.6 | 570 / 1,056 / 693 | 289 / 277 / 454 | 3.1 / 3.0 / 8.8 |
| MooseFS with hour-long asset caches | 57.4 / 52.5 / 50.9 | 422 / 443 / 191 | 233 / 240 / 245 | 5.3 / 6.8 / 7.4 |
| CephFS | 20.3 / 19.0 / 15.6 | 836 / 820 / 1,093 | 565 / 619 / 725 | 2.0 / 3.8 / 5.1 |
| GlusterFS | 9.4 / 8.3 / 13.8 | 1,134 / 730 / 880 | 1,212 / 1,294 / 958 | 4.8 / 6.8 / 0.7 |

GlusterFS gave 198 / 167 / 292 wrong answers and 29 / 30 / 36 errors; the others gave none. With hour-long caches no task
ever saw the second release. The peers lost more cores to steal than Rowan, so the ratios probably favour Rowan.

| Rowan relative to | Tasks/s (target) | Cold start p99 (target) | CPU per task (target) |
|---|---|---|---|
| `baseline` | 1.58 | 0.27 | 0.67 |
| MooseFS, the best peer on default mounts | **1.18** (3) | 0.22 (0.5) | **0.51** (0.5) |
| MooseFS with hour-long caches | **1.17** (1.5) | 0.37 | 0.61 |
| CephFS, which waits for three copies where Rowan waits for two | 3.2 | 0.19 | 0.24 |

A task writes 12 MiB to the one disk, so the roofline is 121 tasks/s, or 203 from huge pages. Rowan reaches **51% and 30%**
of those; the alternative target is 80%.

The disk is the bottleneck nevertheless. On a second VM of this type, with at most 0.3 steal cores and no peers, Rowan ran
75.1 / 78.5 / 93.9 tasks/s on about 11 cores. The disk was over 90% busy, mostly at 1,100 to 1,400 MiB/s, with about 15,000
writes and 3,500 flushes per second. Four `fio` writers with a flush per MiB reached 1,966 / 1,800 / 1,507 MiB/s there. Rowan's
writes are smaller, 80 KiB on average with the logs and inodes, and the device serves them in order. The two slower runs
ended with the disk still busy at only 450 MiB/s, for a cause that is not known.

## On 23 machines: following the bottleneck

Tasks per second, in single runs of 10 or 15 s. Each group of rows ran on one set of machines. The mounts checked permissions
themselves from the second row on, which was later replaced (`permissions.md`).

| Build | 1 task per host | 8 | 32 | What held it with 32 |
|---|---|---|---|---|
| 0.1 | 6.2 | 45 | 52 | The directory lock: create and rename took 2,250 of 4,070 ms |
| Coding, bulk connections, prefetching | 9.4 | 59 | 59 | Still the lock, 1,630 ms. A directory per task gave 76 with 16 tasks. |
| | | | | |
| Create and rename without a validation, sites' advice | 16.9 | 63 | 61 | Some hosts' compositors took 4 to 5 s per frame |
| Gateways chosen by the cluster | | | 71 | The same |
| At least 32 MiB of bulk requests admitted, and Reno | | 55 | 57 | The same |
| Read-ahead spread over gateways from offset 0 | | | 98 | |
| Writes spread too | | 78 | 116 | The gateways' network, at 80% of what plain TCP reached |

Two guesses were wrong: that the admission limit had stuck at its minimum of 8 MiB, and that BBR kept too little in flight. An
accident showed the cause. One host ran alone, and its compositor still got only 30 MB/s. Plain TCP between that pair of
machines gave 29 MB/s, and 33 to 184 between others, although each gateway machine could send 250 to 440 in all. So a host
must use several gateways even for files of a few MiB. The transfer paths choose by bytes in flight, which also gives a slow
machine a smaller share.

With the kernel's permission checks, which are the default (`permissions.md`), the directory lock is the limit again.

A task moves its frame through the gateways four times: 4 MiB in, 5.6 out, 4 in and 4 out. Twice MooseFS's rate with 32 tasks
would need 4,100 MB/s there, and they carry 2,860. Only a path between hosts and stores could remove that
(`direct-path.md`).

## On one machine: two limits

Single runs of 6 s at `0dd59f2`.

| Variant | Tasks/s | Disk |
|---|---|---|
| 0.1 | 83 | 16,200 writes and 1,260 MiB per second, 96% busy |
| Default | 101 | 22,600 writes and 800 MiB, 98% busy |
| Write calls of 1 MiB | 115 | 13,900 writes and 880 MiB, 90% busy |
| `--userspace-permissions`; 4 gateways; 64 tasks | 100; 101; 111 | |
| In memory: 0.1; default | 98; 125 | |

Coding halves the bytes but makes more, smaller writes. Seven fio jobs with a flush per write reach 1,032 MiB/s with 256 KiB and
523 with 64 KiB, the size of a fragment here. Without any disk the wave gains only a quarter, so a second limit stands close
behind. Five event loops show 87 to 99% of a core, but that includes polling, and they have not been profiled.
`wave-accounting.md` has since profiled both limits.
