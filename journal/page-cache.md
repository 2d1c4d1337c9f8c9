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
| The same among the openers and their descendants | Built. No wrong result in 720 appends. It costs one read of `/proc` per process, and only when a file grows whose last page has been spliced or mapped. |

A process that has received the descriptor through a socket is not found while the opener lives. A splice that races
with a truncation to the middle of a page can see the zeroed remainder, as it can on a local disk.

## Keeping pages

An open kept nothing, so it emptied other processes' mappings. It now keeps the pages unless `content_version` has changed.
`mmap` itself still drops them for a handle that bypasses the cache, inside the kernel.

Mapped files are polled every 500 ms, which is free under a lease. Files that this host has open for writing are not: its own
write-backs change the version too, and would empty a database's mapping twice a second.

## `RWF_APPEND`

The request does not carry the flag, so two hosts that took turns kept `135` of `012345`. Reading `/proc/TID/syscall` for
every write would cost a thread hop. Instead, a write at the kernel's size is conditional on replacing no data, and only a
conflict looks at the call.
