# A mount that outlives its process

## Problem

A frame takes hours, and keeps files open and mapped throughout. When a mount's process ended, for an upgrade, a changed
option, a crash or the OOM killer, the kernel aborted the connection and every job on the host failed. Mounting the path
again was refused while a bind mount or a lazily unmounted job still held the old mount.

## What has to survive

The connection lasts while any process has its `/dev/fuse` open, so a parent that only holds the descriptor is enough
for that. It is not enough for the callers: a request that was read stays in the kernel's processing list, where not even
SIGKILL ends it, and `FUSE_NOTIFY_RESEND` needs Linux 6.9.

| Option for the requests in progress | Result |
|---|---|
| The supervisor reads the device and forwards | Rejected: a second wake-up doubles the cost of every request |
| Copy each request to shared memory after `read` | Rejected: a SIGKILL that arrives during the call takes effect before the copy |
| Answer every id in a plausible range with an error | Rejected: ends the hang, but fails the jobs |
| Let the kernel copy directly into shared memory | Chosen: a request is always in the kernel's queue or in that memory |

At first each request stayed in the slot that had received it, whose pages were faulted in on demand. A stress test with
appends of 1 to 2 MB then got one EIO in about 200 kills: with SIGKILL pending, the kernel does not fault a page in for its
copy, and fails the request. So each reader has one slot whose pages are all present, 4 MiB on a live mount, and moves the
request from there.

A slot cannot tell whether its
reply was written just before the process died. The kernel can: it accepts an empty reply to the id of a request's
INTERRUPT exactly while the request awaits its own reply, and otherwise ignores it (`fuse_dev_do_write`). Before protocol
7.28 interrupts had ids of their own, so there the request is repeated regardless, which is harmless.

| Option for the other state | Result |
|---|---|
| Serialize it at a handover | Rejected: nothing for a crash, and a second code path that is rarely run |
| Put the containers themselves in shared memory | Rejected: a kill amid a rehash leaves them broken, and the layout ties builds together |
| A log with compaction | Rejected: compaction pauses, and page baselines reach gigabytes |
| One encoded record per object, replaced by a single store of its sequence number | Chosen |

A planned takeover is the crash path plus a courtesy: the old process stops reading, commits its buffered writes, returns
its leases and calls `_exit`.

## No change twice

A repeated `mkdir` would fail with EEXIST, and a repeated append would double a line. The shard already deduplicates by
session and sequence, so the successor continues the session, and a repeated request must get its old sequence back.
Matching mutations by content cannot work, because a finished append and the next one may be identical. Passing a request
id through every call between a handler and `Session` would be forgotten by the next feature. So the id is a task-local
value, and `MutationJournal` keys its entries by it. An entry also keeps the result, because the shard forgets that once
a later mutation has passed it.

## Starting without the cluster

While no process serves, callers cannot be killed. So a successor asks no server before it serves: it inherits the server
list, the volume and the session. That would let a takeover with wrong credentials succeed and then fail every call, so
the command first checks its access in a process of its own. Until the new process is ready the old supervisor keeps
everything, and restarts its own server if the new one fails.

A request that crashes the process would crash each successor. After three crashes in a row the next process fails the
inherited requests with EIO, and after ten the supervisor closes the device. SIGKILL does not count. On a
saturated host a killed server can take longer to exit than the 200 ms that the supervisor waits. Its signal was then unknown, so
kills counted as crashes, and more than half of the runs of `test_changes_apply_once_across_restarts` failed at a load average of
100. The supervisor now reads the status of such a process from `/proc`.

The supervisor cannot wait for its child's exit. A thread that sends an invalidation may wait uninterruptibly for a lock
whose holder waits for the successor. Such threads have their own descriptor table, so the end of a socket pair tells
that all others are gone. A core dump waits for every thread too, which is why a serving process writes none.

## Mounting a path again

The old mount holds the state directory, which has the floor, the pins and the disk cache that the new one needs. Giving
the new mount another directory would lose those. Instead the old supervisor restarts its server in a subdirectory.

## `umount` during an outage

`strace` showed that umount(8) waits in a `stat` of the mount point, and ignores its error. Answering that from an expired
cache would be a stale answer for every other program. So a query on the root that has waited 0.5 s fails if its caller's
name is `umount`.

## A full or failed state disk

A failed `fstat` of a cache file aborted the process, and saving the floor needed a new file. Small state is now
overwritten in two files that exist from the start. When the disk has failed or stalls for 2 s, `current` used to fail
rather than return a release that was not yet the durable floor. It now continues with the floor in memory: every
resolution is a fresh read, so the saved floor only guards against a catalog restored from a backup, and a failed disk
would not have kept it anyway.
