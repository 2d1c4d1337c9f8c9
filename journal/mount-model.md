# Checking mounts against a model

The history checks looked only at file data, so they missed wrong attributes, permissions, quotas and cuts.

**The model is ext4.** The docs promise its behavior, and a model of ACLs and privilege bits in Python would repeat its
author's assumptions. Each call runs on a mount and on a reference directory. Only quotas, times, `st_blocks`, cuts and lost
changes have rules of their own. No zero byte is written, so the reference's content gives the exact usage.

**Uniform random calls were not enough.** On 0.2 they found the faults of quotas, of a mapping's mtime and of a former
owner's `fchmod`. The truncation by a refused `open`, the `chmod` of a file that is being written and the stale bind mount
each needed an event that builds the situation. The last also needs a mount point with the file's own name.

**Three first rules were stricter than any promise.** `st_blocks` may count one block for dirty pages, and buffered
overwrites as new data. Removing an absent ACL may change ctime.

## A directory that another host has moved

After another host had moved a directory to a new parent, every rename of it to a third failed with ESTALE, until a lookup.
The kernel needs its rename lock to move the old entry, and the rename holds it.

| Option | Result |
|---|---|
| Invalidate the old entry | Not built: it needs a lock that the rename may hold, and cannot drop a working directory. |
| Look the path up from another process between the kernel's two attempts | Not built: it needs the caller's namespaces. |
| A second node id for the rename's own lookups | The second such rename failed, because that id then had an old entry. |
| The same, with the parent as its generation | Failed when the directory returned to the same parent. |
| The same, with a generation that changes at each rename | Chosen. It reads one kernel stack at a directory's first lookup. |

## The handlers in the simulator

| Where to cut | Outcome |
|---|---|
| Around `AttributeResolver` and the permission classes | Built first. The model repeated the handlers' order of calls, which is what goes wrong. |
| Handlers that return a reply struct, without libfuse | Reasoned. Every handler would change, and the adapter would be new code without simulation. |
| At the FUSE message | Chosen. libfuse decodes and encodes without a device, so the model sends real messages to unchanged handlers. |

The model has no pages, so mappings and splices are still checked only on a real kernel.

## The size of `src/fuse`

The aim was fewer lines than the 10,519 of 0.2. The fixes of wrong results had brought it to 12,026, and at `40be17a` it has 10,331.

| Step | Lines |
|---|---|
| One table from requests to virtual handlers; one record of requests for the device and the simulator; one path for truncations (`01cce84`) | -272 |
| Each reader of `/proc`, and the call of a worker, written once in `src/runtime` (`4bb9d79`) | -73 |
| Forwarding state (`2652708`) | -19 |
| New fixes | +68 |
| Moved, because they need no FUSE: pinned jobs and masked writes to `src/client`; readers of `/proc` and the Unix socket channel to `src/runtime` | -1,399 |

So most of the difference is moved code, and 0.2 counted about 1,150 lines of that: the mount as a whole is still larger than it was. A search for
repeated lines found no logic to merge. What is left to delete costs speed: the reader threads and `--kernel-cache` ([busy-hosts.md](busy-hosts.md)).
