# Kernels that split calls

## Problem

Before Linux 6.13 a request holds 256 pages. A default mount refused such kernels, and with `--allow-split-io` about half of
the racing reads of an unaligned 1 MiB buffer were torn. The second part of a call looks exactly like a new call: from the
first part's version it may be stale, and from a newer one it may tear.

## Reads

All but the last two by reasoning.

| Option | Problem |
|---|---|
| End every full request one byte short | Never torn, but programs take a short read of a regular file for its end. |
| Keep one page more for the next contiguous request | Stale for a new call. It also misses `readv`, whose full request may have only 256 bytes. |
| Read afresh, and fail with EINTR if the file has changed | A growing log would fail every sequential reader. |
| The same, but after a change read the earlier parts again and compare their checksums | Built, for calls that `/proc` does not show. It costs a second validation per sequential read of an unleased file. |
| Compute the kernel's split from `/proc/TID/syscall` and the caller's iovecs, and read the whole call at its first request | Built. It costs a thread hop, so for a leased file only a nearly full request pays it. |

The promise stops at 1 MiB because the parts of a longer, aligned `read` are all equal: without its first request, a part
cannot be told from a new call.

## Writes

The first part must be committed before its reply, and the second is sent only after that reply. Holding other hosts off
between the two would need a lock and would still leave half a write after a crash. So the mount copies the later parts from
the caller with `process_vm_readv`, commits all at once, and only acknowledges their requests. A caller that is killed in
between has written more than it was told, but is told nothing anyway.

## `MAP_SHARED` before 6.6

It needs a handle that reads through the page cache. A read that has copied some pages can lose the others to another
thread's invalidation and continue in newer ones without any request, so the mount could not even detect the tear. Caching
only files without write permission fails for root and after `chmod`. Caching only `O_DIRECT` handles fails after `fcntl`
clears that flag. No sound way was found.

## Mounts below a live mount

`fuse_dentry_revalidate` takes any error but ENOMEM and, on recent kernels, EINTR for a removed name, and `d_invalidate` then
detaches the mounts below it. EINTR would make programs retry for ever. So a failed lookup searches `/proc` for a mount
point with that component, and answers ENOMEM only then.

## The guest

`/dev/kvm` existed on the development machine, but a kernel under it printed nothing in 40 s. So the test probes with a real
boot, and otherwise emulates.

## Callers without a thread id

FUSE gives id 0 to every thread outside the mount's PID namespace. Keying their sequences by offset is unsound when two share
an open file: one overwrites or consumes the other's record. Never consuming a record is sound (reasoned), but then a reader
of a file that changes in place fails for as long as it keeps the file open, and only sometimes. So their reads are refused
from the start, unless the mount has `--allow-split-io`.

## Checking against 4.18

Version 0.2 claimed 4.18 by reasoning alone. Its imported functions and FUSE flags were then compared with the sources of
RHEL 8.1 and 8.3, and run under a mock of that kernel.

| Fault | Cause | Fix |
|---|---|---|
| Every notification spun for ever before 5.9 | Without `close_range`, glibc's `closefrom` repeats until `/proc/self/fd` is empty. That is the main thread's table, not the unshared one. | Close each number below the thread's `FDSize`. |
| Release mounts could not list directories on RHEL 8.1 | ENOSYS for OPENDIR is an error without `FUSE_NO_OPENDIR_SUPPORT`. RHEL 8.3 has that flag. | Answer OPENDIR unless the flag is offered. |
| Each `execve` took 1 to 5 s | It holds `cred_guard_mutex` from before its path walk, and `/proc/TID/syscall` needs that. Each inspection ran into its timeout. | READ has the handle's flags, with `__FMODE_EXEC`. The kernel neither splits nor splices such reads, so they are not inspected. |
| Many `execve` calls together could occupy all workers (reasoned) | An inspection of `/proc/TID/stack` that has timed out keeps its worker until the `execve` ends, which may need a worker for a notification. | One such inspection per thread, and 32 in all. |
| `export` reported success for a file that the disk had refused | `syncfs` ignores errors of write-back before 5.8. | `sync_file_range` with only `WAIT_BEFORE` after it returns each file's error. An `fsync` per file would flush the device each time. |

No file of `/proc` tells without that lock whether a thread is in `execve`. Polling whether the inspecting worker sleeps
would, but is not needed while lookups inspect only the stack, with a timeout of 5 ms.

## The cost of a short write

A `writev` of 256 one-byte buffers fills a request, so every write of 256 bytes or more must look at its call. That was a hop to a
worker and back, and a buffered 4 KiB write took 55 µs instead of 14.

| Option | Outcome |
|---|---|
| Look only when another reader arrives before the thread's next request | Reasoned. Every reader, flush and recall would have to wait for it, and the first part could be committed alone. |
| Count the request's pages by splicing it from the device | Reasoned. The kernel copies a caller's pages into full pipe buffers. |
| Read `/proc/TID/syscall` on the loop, through a descriptor that stays open | Built. The count of buffers and the request's length usually prove that it is not full, without the caller's memory. |

The read takes the lock of `execve`. From Linux 5.8 on, that is taken only after the process's other threads have exited, which one that
waits for a WRITE cannot. Older kernels keep the hop, and so does a caller that has been preempted before it could sleep.

Microseconds per write, over 20,000 sequential ones, in five alternating runs on a machine with a load average of 150. That is rough, and [busy-hosts.md](busy-hosts.md) has later runs:

| | 2,304 pages | 256 pages | Ratio of medians |
|---|---|---|---|
| With the hop | 31, 28, 22, 26, 19 | 47, 41, 37, 130, 112 | 1.8 |
| On the loop | 40, 24, 25, 19, 19 | 29, 26, 21, 21, 66 | 1.1 |

Reads of a leased file had skipped that look unless they were nearly 1 MiB long, so a `readv` of many small buffers was short if the
lease ended between two of its parts. A test hit that on a loaded machine, where its writer paused for longer than the quiet period.
They now take the same cheap look.
