# The kernel's cache of a live mount

## Problem

With zero timeouts, each path component costs a LOOKUP and a GETATTR, and a GETXATTR for a caller who does not own it.
A request takes about 30 µs, nearly all of it two wake-ups, so `stat` at depth 16 ran at 0.004 of MooseFS's rate. Only
fewer requests can help. The kernel's code was read in Linux 6.12, and in patches for later versions.

## Checking permissions in the mount: not possible

Without `default_permissions` a component costs one request. But `fuse_permission` then returns success without a
request, except for `access`, `chdir` and the execute bit. Opening a FIFO and connecting to a socket reach no other
FUSE code, and their LOOKUP looks like that of a `stat`. Their modes would go unenforced. `FUSE_POSIX_ACL` also turns
`default_permissions` back on.

## Timeouts within the lease: built, and off by default

`--kernel-cache` gives leased directories a timeout of 10 ms. Files and absent names get none.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| How are attributes revoked? | `FUSE_NOTIFY_INVAL_INODE`, which takes no directory lock and makes the kernel discard replies to earlier requests. Only GETATTR replies have the timeout, because their inode exists. | A timeout in the LOOKUP reply: the notification can precede the inode's creation. |
| How is a name revoked? | The acknowledgement waits until the timeout has passed, counted from the same thread's next request, which proves that the timeout has started. | `FUSE_NOTIFY_INVAL_ENTRY` needs the directory's lock, which a local create holds while its commit waits behind this revocation. It and `FUSE_NOTIFY_INC_EPOCH` also detach mounts below the name. |
| Which names? | After 64 lookups without a pause of 50 ms, which cost about as much as that wait. | All: `rm -r` would wait 20 ms per directory. |
| The mount stops after its reply | A timeout is given only with 300 ms of the term left. | |
| The mount stops between its check and its reply | A timer signal zeroes the timeout in the reply's buffer before the thread's next instruction. | Checking again after the write leaves a window. |

One assumption cannot be removed. FUSE timeouts are relative, and start when the caller runs again, by a tick count that
stands still during a suspend. After a pause of the whole machine, a timeout can therefore run although the lease has
ended. A last uncached request in each call could notice that, but `stat` of a directory and `O_PATH` send none. The
cache was first on by default, with this case documented. That was wrong: workstations do suspend, and a pause may cost
time but never a right answer. For the same reason `current` is not cached.

One run each of `tools/benchmark.py --only file --duration 2 --file-scale 0.25`, and two of the render wave, on 18 cores
of a busy machine. Rows that the cache cannot affect differed by up to 1.4x.

| Operations/s | Default | `--kernel-cache` | MooseFS |
|---|---|---|---|
| Stat at depth 16 | 875 | 78,433 | 179,761 |
| Cold `ls -lR` | 1,481 | 2,752 | 1,710 |
| Absent name, 1 / 16 processes | 7,511 / 26,016 | 15,684 / 31,403 | 2,406 / 2,053 |
| Cold stat, 1 / 16 processes | 4,622 / 12,777 | 5,607 / 15,435 | 1,832 / 1,992 |
| `rm -r`, 62 files to a directory | 985 | 623 | 1,830 |
| Render wave, tasks/s | 73.6, 69.6 | 68.5, 63.8 | |

A bug of the first version: RMDIR did not count as its thread's next request, so removing a directory whose name had
just been cached waited for the whole term. `rm -r` fell to 137 files/s, and returned to 504 with the fix.

## Names are revoked through their parent

The table above assumed that a caller applies its reply within 0.4 s, or else that the mount is running. Three cases were wrong.

| Case | Cause | Rule |
|---|---|---|
| A starved caller found a renamed directory, on a healthy mount | The acknowledgement could wait only until the lease expired. | A revocation invalidates the parent's attributes, and is acknowledged at once. The parent's GETATTR, which precedes each use of the name, waits without a limit. A lease that merely expires counts as revoked 150 ms earlier. |
| The same with a stopped mount | The name and the parent's attributes both started their timeouts late. | They never have unapplied replies at the same time. |
| Two hosts won one rename | The source came from the cache, so the mount saw only the target's LOOKUP. | That LOOKUP gets the alias node, so the kernel sends the RENAME. |
| `fgetxattr` returned an old ACL while the mount was stopped | `vfs_get_acl` checks no attributes, and a stopped mount runs no timer. | An open directory keeps no ACL. A successor does not know the open directories, and keeps none at all. |

A reply about an invalidated directory also waits for its old attribute timeout: the kernel marks attributes valid before it
stores them. `FUSE_EXPIRE_ONLY` was rejected, because a revalidation sets its timeout after the notification.
`specs/kernel_cache.pml` now lets callers be late without a limit. Its first version had a timeout of one tick, with which the
mutation without a margin passed; two ticks expose it. The timeout and the threshold of 64 lookups are unchanged, and no speed
was measured.

Not covered: a successor waits 60 ms for its predecessor's timeouts, and knows none that start later. A thread that sleeps
uninterruptibly counts as having applied its reply, because it may wait for a directory lock whose holder waits for it.

## Longer timeouts for quiet directories

Python with 100 packages in its search paths makes 14,000 walks over 600 directories. One pass outlasts 10 ms, so the cache saved it nothing: 223,000
requests for a user who does not own the tree. Rule 3 needs only that a timeout is shorter than the margin of 300 ms, so it can be 200 ms without any other change.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Which directories? | All leased ones, for a quarter of the time since their last change | After 64 lookups, as before: each of Python's directories has only 145. |
| What bounds the waits for revoked timeouts? | After a wait, timeouts are at most a sixteenth of the time since it, and none is given below 10 ms | Nothing: `rsync` into an old tree would wait 200 ms in each directory. |
| A gate at the start of each walk, which needs no timeout | | It sent 47,000 requests in a prototype, and 192,000 after one `find`. It rests on `/proc` for every call. |

That start now sends 27,600 requests. 14,000 of them ask for the root's ACL, which the kernel never caches, because it creates that inode before INIT. `rm -r` of ten cached
directories waited once. The price is the staleness after a suspend, which grew from 30 to 220 ms. The model let attributes get a timeout with any rest of the term,
and made up for that by an earlier revocation than the code's. It now has the code's two margins.

## Names only

Timeouts of attributes left two wrong answers: [kernel-cache-start](bugs/mounts/kernel-cache-start.md), and any walk after a suspend.
`fstat` of a directory depends on one kernel variable, `i_time`, which the caller's own thread sets whenever it next runs
(`fuse_do_getattr` in `fs/fuse/dir.c`). So a directory at which a walk can start must have no timeout, and `chdir` and `O_PATH` make any directory one
without a request.

| Option | Outcome |
|---|---|
| Shorter timeouts | Reasoned. The window shrinks to one tick, and stays. |
| No timeouts for the root and open directories | Reasoned. It misses working directories, `O_PATH` and `..`. |
| Another process invalidates when the lease ends | Reasoned. A frozen control group stops it too. |
| The gate at the start of each walk, above | It needs `/proc` for every call, and its prototype had five holes within 20 minutes. |
| Timeouts only for names | Built. Each use of a name follows a GETATTR of its directory, at which the mount checks its lease. |

No answer now depends on when a timeout ends, so the margins, the timer that edited a late reply, the cached ACLs and the rule about
two unapplied replies are gone. The model lets the kernel's clock miss ticks, and fails with a timeout of attributes.
A name is also revoked with the lease of its inode: `chmod` compares the caller with the owner that the last LOOKUP left in the kernel.
Each timeout is in the retained memory, which closes the successor's gap above.

The cost is most of the option's gain. The Python start above, for a user who does not own the tree, at a load average of 70 to 100:

| | The mount's replies and notifications per start | Best of 3 starts |
|---|---|---|
| With timeouts of attributes (6f942216) | 24,994 | 0.6 s |
| Names only | 284,550 | 3.2 s |
| Without the option | 361,652 | 6.6 s |

Software belongs in a release, whose mount the kernel caches exactly.
