# The kernel's pages of live files

## Problem

While one process appended lines, up to 1.5% of the `sendfile` copies that two others made contained zeros. Handles bypass
the page cache, but `filemap_splice_read` did not look at that flag on the kernel that was tested (7.3). Debian's 6.1 splices
through the direct read, and its 6.12.124 through `copy_splice_read`; neither has the fault, by their source.

A cached last page is padded with zeros. `fuse_change_attributes` raises the size first and drops the pages afterwards, and
a splice in between copies the padding. The source showed three more ways to the same result:

- That function also zeroes the page from the new size on, outside its lock, when a later reply may have raised the size
  again.
- A write, `fallocate` or copy beyond the cached size raises it and leaves the old last page in place, where another host
  may have appended.
- After another host's truncation, a short read lowers the size only if nothing has touched the attributes since the
  kernel sent that read. Otherwise whole pages of zeros stay readable.

## Options

| Option | Outcome |
|---|---|
| Fail page reads that come from a splice | Reasoned. It breaks `sendfile`, and pages that a mapping has read would still be served. |
| Drop the last page before each reply with a larger size | Reasoned. The notification makes the kernel ignore that reply, so its size never grows. |
| Drop the pages, then raise the size by `FUSE_NOTIFY_STORE` | Built. A store truncates nothing, and makes the kernel ignore every reply that is on its way. |

A store of the true last byte costs a read and races with mappings. An empty store changes no size. So the mount stores one
byte from a null pointer: the kernel raises the size, then fails to copy.

## Truncation

A short read below the kernel's size is refused once with EINTR. The kernel repeats a failed read-ahead by itself, and the
mount holds back everything that would touch the attributes until the repeated read has been applied. Wrong copies while
another host rewrote a file for 25 to 30 s, about 3,000 times, one run each:

| Step | Wrong copies |
|---|---|
| Accept only a repetition of a refused range | 12 |
| Let one short read be applied before the next is judged | 26 |
| Also judge reads that begin while a growth drops pages | 11 |
| Keep a closed file's state until its notification has ended | 0; later 2, 8 and 0 at a load average of 140 |
| Distrust the kernel's size after every smaller reply, also just after a close | 0 in each of 12 runs |

The first three came from reading the source and did not show in this test; traces found the last two. A wrong guess: that
`FUSE_NOTIFY_RETRIEVE` tells the kernel's size during a read. Recent kernels skip a page that is not up to date.

### On a saturated machine

One wrong copy appeared at a load average of 90. Six copiers instead of two reproduce it in seconds. The source of 6.12 and
traces gave these causes:

| Interleaving | Found by | Remedy |
|---|---|---|
| A partial LOOKUP waits for the file's lock. The file is closed and opened again, so it has a new lock, and a short read is accepted. The LOOKUP gets the old lock and sends its notification, and the kernel ignores the short read. | Trace | Look the file up again after the wait. |
| A reply with a smaller size runs `truncate_pagecache`, which zeroes the rest of a page that is in a pipe. A local rewrite truncates to 0, which zeroes nothing. | Source; it needs no race | Drop the pages first, also those of a closed file. |
| The thread that applies such a reply sleeps on the page's lock, and zeroes a newer page after the size has grown again. | Source | A growth waits for that thread. |
| This host truncates. The mount takes the size for exact, but the kernel has the old one until the caller wakes up. | Source, then a test | Short reads wait for that caller. |
| The reader does not run within the 250 ms that were allowed for applying a short read, or replies race for more than 1 s. | Source | `PendingReplies` asks `/proc` whether the thread has run. An upper bound of the kernel's size replaces the flag that expired. |
| A successor takes the kernel's size for 0, and accepts every short read. | Reading | Its upper bound is unlimited. |

A wrong guess: that the timeouts were the main cause. With every remedy but the first, wrong copies were more frequent than
before, up to 9 in 3,200 rewrites. The other remedies were not measured singly. Runs of 20 s with six copiers, some at nice 19
beside a busy loop, at a load average of 36 to 54; the last runs also had the whole cluster on four cores:

| Rewrites by | Wrong copies before | After |
|---|---|---|
| Another host | 8 in 15,825 rewrites | 0 in 72,051 |
| The same host | 416 in 2,001 | 0 in 3,249, at about half the rate of rewrites |

### Beside other calls on this host

The kernel also ignores a short read because of an `unlink`, `link`, `fallocate`, copy or truncation of that file on this host,
which it may begin without asking. And a page fault's own read of a partial page cannot be refused. Both were first taken for
theoretical. With one process that repeats such a call beside four copiers, 10 of 12 runs of 2,000 rewrites had 2 to 29 wrong copies.

| Option | Outcome |
|---|---|
| Make short reads wait for each such call | Truncation already did, and still failed: the kernel marks the size as unstable before it sends the request. |
| Fail every splice that reads short below the kernel's size | Reasoned. An open does not always lower that size, so copies would fail long after a truncation. Faults must still be answered. |
| Read the kernel's size through the caller's `/proc/TID/fd`, and lower it by a `stat` before the read is answered | Built. 2 of 12 runs had wrong copies. |
| Also: short reads wait for the reply to a copy or `fallocate`, and a growth drops a page that a fault has read meanwhile | Built. Beside copies, 5 of 8 runs still had wrong ones. |
| Also: refuse a short read while a writer waits for its page, after which the kernel raises the size | Built. None in 10 runs beside copies. |

The `stat` starts only if the kernel's size really is too large. It first ran in a shell process, on the wrong guess that a thread
which survives SIGKILL would delay the successor. The supervisor waits only for the process's descriptors, and such a thread has
its own. So it now shares `InodeProbe` with the updates of permissions, and a test kills the mount during one.

What remains, by the source, and was not observed:

- A reader has no probe if `/proc` hides it or if it has closed the descriptor of its mapping. It depends on the repeated read alone.
- A fault's partial page is accepted even if the probe fails, which takes a size change by this host at the same instant.
- A reply that brings both new permissions and a new size reaches the kernel without a notification, as the one to a seek does.
  The former now does so only while no page of the file is cached.
- Threads that `/proc` does not show still get 250 ms.

## Preempted splices

A splice finds its page and then reads the size. If it is preempted in between while the mount drops that page and raises
the size, it returns the padding. This was first taken for a theoretical race: 30 million splices beside an appender gave no
zero. But that kernel ran with `preempt=none`. Debian's 6.12.100 with `preempt=full`, under QEMU with one processor and three
readers, gave 145 wrong results in 1,750 appends. Linux fixed the cause in 2026, by splicing such handles through a direct read.

| Option | Outcome |
|---|---|
| Fill the old page instead of dropping it | Reasoned. A store raises the size before it copies, which is a wider race. |
| `POSIX_FADV_DONTNEED`, which drops only unreferenced pages | Reasoned. The mount would have to open its own files, and a pipe can keep a reference for ever. |
| Wait until every runnable thread with the file open has run | No wrong result in 390 appends. Finding them among 2,700 threads took 150 ms per append. |
| The same among the openers and their descendants | No wrong result in 720 appends, but it misses a process that has received the descriptor through a socket. Such a process can splice a cached page without any request. |
| All processes, reading the shorter of each one's lists of threads and of descriptors first | Built. It runs only when a file grows whose last page has been spliced or mapped. With 930 threads, 151 appends beside three readers took 5.5, 4.9 and 4.4 s, against 4.2, 3.2 and 4.2 s for the row above. Not rerun with `preempt=full`. |
| The same, but skipping a process that was seen asleep and has used no CPU time since | Built in 4b294fed, and reverted. That clock needs no `/proc`, but may lag for a thread that has just woken on another CPU. It was a wrong guess at the cause of [truncation-zeros](bugs/page-cache/truncation-zeros.md), which the revert did not end. Among 1,000 idle and about 850 mostly busy processes on an overloaded machine, an append took 74, 72 and 66 ms of the mount's CPU time, against 147, 127 and 124 ms. Mappable files need no search. |

A splice that races with a truncation to the middle of a page can see the zeroed remainder, as it can on a local disk.

## Keeping pages

An open kept nothing, so it emptied other processes' mappings. It now keeps the pages unless `content_version` has changed.
`mmap` itself still drops them for a handle that bypasses the cache, inside the kernel.

Open files were first polled every 500 ms, and are now watched: see `bugs/page-cache/KB12-stale-mappings.md`.

## `RWF_APPEND`

The request does not carry the flag, so two hosts that took turns kept `135` of `012345`. Reading `/proc/TID/syscall` for
every write would cost a thread hop. Instead, a write at the kernel's size is conditional (`bugs/page-cache/mount-10-append-flag-at-stale-size.md`), and only a
conflict looks at the call.

AIO and io_uring hide the flag, and still lost those appends. Such a write now fails with EINTR if the conflict has revealed a larger size,
which the kernel has for the repetition. Failing at every conflict would also refuse a host's overwrites of its own data after a takeover,
when any offset may be the kernel's size.

That first fix still lost up to 127 of 600 appends beside a loop of `stat`, which raises the size after the kernel has chosen the offset. So the
mount keeps the sizes that it has replaced since the last write. Keeping only their minimum would refuse any overwrite of the grown part.

Records still vanished, 63 of 400, and the refusal itself was the cause. After any failed asynchronous write beyond its size, the kernel truncates the file to
that size (`fuse_do_truncate` in `fuse_direct_IO`). So a write that a quota refused had always removed other hosts' appends. That SETATTR equals the one of
`ftruncate`. `bugs/unfinished-files/KB1-truncation-after-failed-write.md` has the remedy.

## A growth that never finished

The test of copies beside page faults once hung for minutes, with every open and lookup of the file waiting. A growth repeats its drop
after a fault has read a padded page. Another host had meanwhile truncated the file below the growth's size, so every fault did that,
and one came during each search of `/proc`. The simulator reproduces it. Now only a page that ends below the new size causes a
repetition, and the growth then continues to the file's current size.

That is not possible where the kernel takes the size unconditionally: after this host's write or CREATE. `bugs/page-cache/KB35-append-beside-faults.md` has those.

## Replies that the kernel never discards

On a saturated machine, copies beside a loop of `link` still had zeros in some runs. The kernel takes the size in the reply to LINK or
SETATTR however old it is, so one that was applied after a short read raised the size over a padded page. Such a reply now repeats the
size that the kernel has, and short reads and growths wait until it is applied.
