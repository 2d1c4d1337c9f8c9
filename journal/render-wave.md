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
