# Failures of buffered changes

## Problem

Four scripts showed that a buffered change could vanish without an error, or fail without a loss:

- The shard learned of a failed write only at the last close. Until then another host could rename the file over a good one.
- Any `setxattr` or `link` after a broken lease made late changes drop all their attributes, and `fsync` succeeded.
- After the serving process was killed, reads ignored the file's error, so one descriptor read new and then old data.
- The retained record of unsaved changes was erased only by a flush that a program had asked for, and not by the timer's.

## Decisions

The alternatives were reasoned about, not built.

**Where the shard keeps "may lack writes".**

| Option | Why not |
|---|---|
| Derive it from a lease without a holder | Another host's write ends that lease, which is when the loss becomes certain. |
| Mark the file `write-back-failed` at the break | A publish would fail at once, although most paused holders come back. The mark also cannot tell two holders apart. |
| A list of broken leases in the inode (chosen) | An entry ends with its holder's mark, so closing, accepting and removing needed no new rule. |

The shard cannot know whether a dead holder had anything buffered, so such a file needs `--accept` even if it is whole.
The holder itself may rename, because it flushes first and may not have heard of the break. `fsync` waits for the return of
a lease that may be broken; otherwise another host's rename right after it would race with that return.

**How a loss is reported.** An early `CloseFile` with a failure needs no new field. But it needs the write grant, whose
removal is one cause of a loss. So `ReturnWriteLease` carries the loss, and lease and mark change in one commit.

**Late attributes.** Every buffered call precedes the break, and every foreign call follows it. So the right result is the
foreign value where there is one, and the buffered value elsewhere. Failing the change would lose a frame to a `setxattr`.
A late `chown` does fail after a foreign `chmod u+s`, which would otherwise give the new owner's rights away.

**Which reads fail.** Failing all of the host's reads while the file has its error is too short for a reader that outlives
the writer. It is too long for an `open` right after `close`, because RELEASE is asynchronous. So the handles that exist at
the loss fail. They do so even if another host has replaced all the lost bytes, which the holder cannot tell.

**A kill between a commit and its reply.** Erasing the record at each reply leaves that window. The record now has the index
after the last piece. The successor abandons the pieces in flight, and sends an empty change with that index, which applies
only if all earlier ones have. That needs no new query, and works with a 0.2 shard.

Two more defects of this kind were found by reading. A truncation cleared the error of a lost `chmod`. And a piece was
journaled under the request that started its flush, so a repeated `O_SYNC` write of the same range could take its result.

## syncfs

`fuse_sync_fs` sends a request only if `fc->sync_fs` is set: for virtiofs, for `fuseblk` since Linux 6.18, and with the INIT
flag `FUSE_HAS_SYNCFS`. That is bit 44 of protocol 7.47; drafts had bit 43, which went to another feature. Linux 7.3 offered
protocol 7.46 without it, so the test uses a preloaded mock there, and the path has not run on a kernel with the flag.
Mounting as `fuseblk` was rejected: every mount would need root and a loop device, and would change its file system type.
