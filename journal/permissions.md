# Permission checks in the mount

## Problem

With `default_permissions` and zero timeouts, the kernel sends a GETATTR for every directory that it passes or changes. The
mount cannot tell it from a `stat`, so it must answer with fresh times, and in a directory that hosts share that is a
validation. The kernel holds the directory's lock during several of them. On the reference cluster a rename took 27 ms, about
three commits.

## Why it is off by default

Without `default_permissions` the kernel grants some accesses with no request, so the mount cannot refuse them: an inotify
watch without read permission, `.` and `..` without search permission, tracing an execute-only program, and reopening a FIFO.
The first reveals the names in a private directory. No default may be weaker than ext4, so the checks need
`--userspace-permissions`.

The leases on names and the validation that one call's requests share do not depend on who checks, and apply to every mount.
The claim of absence does. The kernel would skip the sticky bit's check of a rename's target, and refuse `O_CREAT` of an existing
file in a directory that the caller may not write. Claiming only where the directory's mode allows both would race with `chmod`.

## What each change removes

Validations per call, with the option, in a directory that another host keeps changing. `test_mount_request_counts.py` counts them at the gateway.
It ran after each of the first three steps, and checks the last two columns only since the fourth; their earlier values are by
reading, and agree with the wave's time per call on the reference cluster.

| After this step | Create | Rename | Open of a replaced file | `stat` of a new file |
|---|---|---|---|---|
| Checks in the mount | 1 | 2 | 2 | 2 |
| A create or rename brings back a lease on its name | 1 | 1 | 2 | 2 |
| The lookup of a new name claims its absence | 0 | 0 | 2 | 2 |
| Requests of one call share a validation | 0 | 0 | 1 | 1 |

After the second step, a create and a rename each took 20.5 ms on the idle reference cluster, and a validation 10 ms.

A lookup's lease used to depend on the file's content, so any write ended it. A file that is not quiet now gets a lease on
its name and permissions alone. The reply then has a stale size, which is harmless: `stat` asks again, and an open raises the
kernel's size. Only a lookup can lower it, so an open that finds the file smaller fails with ESTALE, and that file gets no more
partial replies.

An open needs fresh attributes, and its own lookup has usually just fetched them. But an open through `/proc/self/fd` has no
lookup. A time limit would make the answer depend on a timeout, so the mount compares the name with the path in the caller's
memory, which costs a thread hop instead of a quorum round.

## Claiming that a new name is absent

The last validation of a create or rename only tells the kernel what the commit decides again. First rejected: a lookup does not
say whether it is the last component, and a symlink can make the same name an inner one, which would then fail with a false ENOENT.
A wrong answer to a revalidation would also detach mounts. Neither the system call nor its path settles that, but
`/proc/TID/stack` does: only the final lookup of an uncached name runs below `fuse_atomic_open` or `lookup_one_qstr_excl`. A
kernel with other names merely validates. The counts are the same on 6.1 and 7.3.

The same stack shows a revalidation. If it finds a newer inode, the kernel is certain to ask again, and gets the same answer.

## Rejected, by reasoning

- Opening a log for appending without a validation. The file position after the first write would be wrong.
- Sending the caller's groups with each mutation, so that the state machine checks. It needs `/proc` for every call, and lookups
  need the mount's check anyway.
- Refusing every lookup of another user's FIFO without read and write permission. `ls -l` and `rm` would fail. The mount looks
  at the system call instead, and refuses only those that may open the file.

## Surprises

- A refused lookup makes the kernel forget the name for everyone. One user's `stat` in a private directory would have detached
  its owner's mounts and broken `getcwd` there. Such names fail with ENOMEM ([old-kernels.md](old-kernels.md)).
- The rename race detector relied on the GETATTR that began each path walk. It now asks `/proc` whether the thread is in a rename,
  and looks the source up again, which also covers files with several links.
- Both need the right to trace the caller, so only root may use the option.
