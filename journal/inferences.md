# What a mount may infer (I19)

## Problem

Four wrong results of 0.2, all reproduced in `test_mount_inferences.py`. Two came from the shortcuts of
[permissions.md](permissions.md), and two from trusting the kernel.

| Result | Cause |
|---|---|
| An `open` that failed with ETXTBSY or EPERM had emptied the file | The lookup claimed that the name was absent, so the kernel made its checks only after a CREATE, which truncated |
| `stat` through a bind mount had an old size | A lookup of the same name by the same thread was taken for this call's |
| A file could be opened seconds after another host's `chmod 600` | The kernel discards a GETATTR reply that a write or a notification overtakes, and checks against its old mode |
| A former owner could `fchmod` | The kernel sends no GETATTR before it |

## The inferences from `/proc`

| Inference | Verdict |
|---|---|
| A GETATTR, GETXATTR or OPEN reuses the last LOOKUP if the call's path ends in its name | Deleted. Bind mounts and magic links send no LOOKUP. |
| A sticky bit check reuses the thread's last LOOKUP of the name | Deleted. With `--kernel-cache` it can be of an earlier call. |
| The lookup of a new name claims its absence | Deleted. The answer had neither lease nor validation, and made the kernel and security modules skip their checks of the existing file. It costs a create and a rename in a shared directory one validation each. `375f99c` has the code. |
| A directory's GETATTR is a permission check | Kept: a fact about the request in progress. |
| A failed revalidation is repeated | Kept, except with `--kernel-cache`, where another thread's lookup can make the second request unnecessary. |
| Two lookups of one inode belong to a rename | Kept: it answers nothing, and only makes the kernel repeat the call. |
| Split reads and writes, `RWF_APPEND`, a splice, a lookup that is no revalidation | Kept: facts about the call in progress. |
| A caller that `/proc` does not show has no capabilities | Wrong for root, whose `setfacl` lost setgid. The kernel now decides that (`FUSE_SETXATTR_EXT`), and an invisible root has all capabilities. |

One is new: a thread that is in `open` has sent a GETATTR of the file in this call, so its OPEN reuses that answer. Without it the
first open of a changing file takes three validations. It is not used for the ACL's GETXATTR, which `execve` also sends while it
holds the lock of `/proc/TID/syscall`. The lookup's lease on the permissions answers that one, and now needs no quiet period. A
name that is replaced again and again gets no lease, so there another user's `open` can take a third validation.

| Validations in a shared directory | Create | Rename | `stat` of a growing file | `stat` of a new file | Open of a replaced file |
|---|---|---|---|---|---|
| 0.2 | 0 | 0 | 1 | 1 | 1 |
| Now, as `test_mount_request_counts.py` limits them | 1 | 1 | 1 | 2 | 2 |

## Truncation

Without `FUSE_ATOMIC_O_TRUNC` the kernel truncates by a SETATTR after all its checks. That request names no handle, so any
truncation to zero of a file that the host has open for writing makes it unfinished. A mount that 0.2 created keeps the flag.

The hard case is a CREATE that finds its file, because the kernel then never truncates.

| Option | Outcome |
|---|---|
| Fail with ESTALE, so that the kernel looks the name up again | Reasoned. It repeats a call only once, so hosts that create and remove one name would see the error. Used for invisible callers if the kernel already has the inode. Otherwise the mount delays lookups of it, so that only the creator can send the GETATTR. |
| Truncate if the file is not being executed | Reasoned. A security module or fanotify can still refuse. |
| Truncate in the GETATTR that follows an accepted CREATE | Chosen. A refused open sends RELEASE first. |

## Permissions

| Option | Outcome |
|---|---|
| The mount repeats every check | Reasoned. It reads `/proc` for most lookups, and refuses members of a group whom it cannot see. |
| Force the attributes into the kernel | Reasoned. Only the replies to SETATTR and creations are never discarded, and the mount cannot cause one without the inode's lock. A verified GETATTR does it now: see below. |
| Repeat the checks of inodes whose mode or owner the mount has seen change | Chosen. The random comparison with ext4 runs with and without such a change. |

The check and the commit are two steps, and a loop of `fchmod` can win a race against `chown`. So the mutation names the owner that
it needs.

## What the kernel decides alone

Repeating a check corrects only a wrong grant that a request follows. `access`, inotify and every wrong refusal remained, and the
model test accepted them. Evidence from `fs/fuse/dir.c` at Linux commit `b2128290`, and from `fs/fuse/notify.c`, `fs/fuse/acl.c` and
`get_acl` in `fs/posix_acl.c`:

| Fact | Where |
|---|---|
| A check sends one GETATTR, and then reads the inode and not the reply. After a refusal it asks again only if it has not just asked. | `fuse_permission` |
| The reply is applied on the condition of the `attr_version` from before the request. Only SETATTR's is unconditional. | `fuse_do_getattr`, `fuse_do_setattr` |
| The owner is checked before any request. Only a mount without `default_permissions` skips that. | `setattr_prepare` in `fuse_do_setattr` |
| No notification carries a mode or an owner. | `fuse_notify` |
| An ACL is cached without a timeout, but only if nothing has forgotten the inode's ACLs since the request. | The sentinel in `get_acl` |
| `AT_STATX_DONT_SYNC` returns the kernel's copy, and `AT_STATX_FORCE_SYNC` sends a GETATTR without any lock. Applying its reply may wait for a write through a cached handle ([host-7](bugs/page-cache/host-7.md)). | `fuse_update_get_attr` |

| Wrong result | Options | Outcome |
|---|---|---|
| An old ACL from `fgetxattr` | Invalidate at the lease's revocation | Reasoned. It fails without a lease. Used only for the directories of `--kernel-cache`. |
| | Invalidate before each reply with an ACL | Chosen: one more system call, and no window. |
| An old mode during writes | Answer the GETATTR with ESTALE | Reasoned. The kernel repeats a call once at most, and a write can overtake that reply too. |
| | Delay writes until the caller has applied its reply | Reasoned. The write that overtakes it may have returned already. |
| | Delay writes, and `stat` the inode by handle until the kernel's copy is right | Chosen. It costs one validation for each change of permissions. |
| EPERM for a new owner's `fchmod` | Update the kernel before acknowledging the revocation | Impossible: a revocation precedes the commit, so the new owner is not known yet. |
| | Poll from 1 ms after the revocation, for open inodes | Left a window, which a second round of acknowledgements after each `chown` has closed: `bugs/mounts/KB22-stale-owner-and-mode.md`. |
| A refused write removed `security.capability` | Remove it in the write's own commit | Chosen. |

A request has no supplementary groups, and the thread id of a caller outside the PID namespace is 0. So a CREATE that finds a file whose
permissions depend on such a group can only make the kernel repeat the call, which it does once.

## Link counts

After `unlink`, or a `rename` over a name, the kernel decrements its own copy of the file's link count. That copy can be
outdated, or already include the removal if a GETATTR has overtaken the call. At 0 the kernel refuses `link` with ENOENT and
sends no request. So a removal that leaves the file a name marks it for an update, which repeats until the kernel's count is
positive. The result of a rename names the replaced file for this. One update per removal was not enough: a concurrent `fstat`
can run it before the removing thread has decremented the count. So updates repeat until one has begun after that.
