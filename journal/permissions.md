# Permission checks in shared directories

The reuse of a lookup and the claim of absence gave wrong results, and are gone: see [inferences.md](inferences.md).

## Problem

With `default_permissions` and zero timeouts, the kernel sends a GETATTR for every directory that it passes or changes. The
mount cannot tell it from a `stat`, so it must answer with fresh times, and in a directory that hosts share that is a
validation. The kernel holds the directory's lock during several of them. On the reference cluster a rename took 27 ms, about
three commits.

## Options

| Option | Outcome |
|---|---|
| The mount checks, without `default_permissions` | Built, as `--userspace-permissions`, and removed; `5fc7ad3` is the last commit with it. `stat a/b/c/f` took 5 requests instead of 9 to 13. But the kernel then grants some accesses with no request: an inotify watch without read permission, `.` and `..` without search permission, tracing an execute-only program, and reopening a FIFO. So it could not be the default, and the default wave stayed at 76 tasks/s against 118 with it and write-back. |
| Recognize a check by the caller's system call | Reasoned. The checks within a `stat` cannot be told from its last request, and overlayfs reads a directory's times within an `open`. |
| Recognize a check by the caller's kernel stack | Chosen. The validations are those of the first option, and the kernel still makes every check. |

## Why a check may have stale times

Read in the source of 6.1. `fuse_perm_getattr` is the same in the excerpts that were found of older and newer kernels, and the
tests pass on 7.3.

- `fuse_permission` gives `fuse_do_getattr` no buffer for a result, so the reply changes only the kernel's inode.
- A `stat` with a zero timeout always sends its own request, and is filled from that reply and not from the inode. So neither an
  earlier nor a concurrent check can reach it. Only `AT_STATX_DONT_SYNC` reads the inode, and the reply to each LOOKUP of a
  directory has put the same stale times there since 0.1.
- Files are left out, because a reply also sets the kernel's size and drops pages. Their check makes the open's one validation,
  outside the directory's lock, and the OPEN and the GETXATTR for the ACL reuse it.
- The caller cannot leave its request before the reply, so the stack is that of this request. It may not be asleep yet. The
  stack is then empty on this kernel, and is read again.
- `/proc/TID/stack` takes a lock of `execve`. From 5.8 on, that is taken only after the last path walk, so the loop reads the
  file itself. Before, a worker does, with a timeout of 5 ms. That branch has not run on such a kernel.

A directory whose checks never validate would never get its whole lease back, so every 128th check asks for it in the background.

## What each change removes

Validations per call, with the checks in the mount, in a directory that another host keeps changing. `test_mount_request_counts.py` counts them at the gateway.
It ran after each of the first three steps, and checks the last two columns only since the fourth; their earlier values are by
reading, and agree with the wave's time per call on the reference cluster.

| After this step | Create | Rename | Open of a replaced file | `stat` of a new file |
|---|---|---|---|---|
| Checks in the mount | 1 | 2 | 2 | 2 |
| A create or rename brings back a lease on its name | 1 | 1 | 2 | 2 |
| The lookup of a new name claims its absence | 0 | 0 | 2 | 2 |
| Requests of one call share a validation | 0 | 0 | 1 | 1 |
| The kernel checks, and the mount recognizes that | 0 | 0 | 1 | 1 |

After the second step, a create and a rename each took 20.5 ms on the idle reference cluster, and a validation 10 ms.

A lookup's lease used to depend on the file's content, so any write ended it. A file that is not quiet now gets a lease on
its name and permissions alone. The reply then has a stale size, which is harmless: a `stat` and an open both ask again.

An open needs fresh attributes, and its own lookup has usually just fetched them. But an open through `/proc/self/fd` has no
lookup. A time limit would make the answer depend on a timeout, so the mount compares the name with the path in the caller's
memory, which costs a thread hop instead of a quorum round.

## Claiming that a new name is absent

The last validation of a create or rename only tells the kernel what the commit decides again. First rejected: a lookup does not
say whether it is the last component, and a symlink can make the same name an inner one, which would then fail with a false ENOENT.
A wrong answer to a revalidation would also detach mounts. Neither the system call nor its path settles that, but
`/proc/TID/stack` does: only the final lookup of an uncached name runs below `fuse_atomic_open` or `lookup_one_qstr_excl`. A
kernel with other names merely validates. With the checks in the mount, the counts were the same on 6.1 and 7.3.

The kernel checks other things for an absent name. It skips the sticky bit's check of a rename's target, and refuses `O_CREAT` in
a directory that the caller may not write, even if the file exists. Judging by the current mode would race with `chmod`. So the
mount judges by the very attributes that it gave to this thread's last check, and only while they are still leased. Security
modules can tell the two cases apart too, so a rename to another directory claims nothing, nor does `O_TRUNC` in a process that
may be in a Landlock sandbox. A policy of SELinux that lets a program write a file but not create one beside it could still
refuse such an open wrongly.

The same stack shows a revalidation. If it finds a newer inode, the kernel is certain to ask again, and gets the same answer.

## Rejected, by reasoning

- Opening a log for appending without a validation. The file position after the first write would be wrong.
- Sending the caller's groups with each mutation, so that the state machine checks. It needs `/proc` for every call, and lookups
  need the mount's check anyway.

## Surprises of the checks in the mount

- A refused lookup makes the kernel forget the name for everyone. One user's `stat` in a private directory would have detached
  its owner's mounts and broken `getcwd` there. Such names fail with ENOMEM ([old-kernels.md](old-kernels.md)).
- The rename race detector relied on the GETATTR that began each path walk. It now asks `/proc` whether the thread is in a rename,
  and looks the source up again, which also covers files with several links.
