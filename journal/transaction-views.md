# Transactions in a mount

The servers give a transaction a range of inode numbers of its volume. This entry is about the rest: the path of its view, how a
command reaches the mount, and what `transaction run` needs so that an unmodified program cannot publish a part.

## The problem

While a tool replaced the 50 tiles of one texture, 3 of 3 releases mixed old and new tiles, and after the tool was killed one had
30 old and 20 new. No request tells a mount whether a program has finished, so the program's caller has to say it.

## The view's path

| Option | For | Against |
|---|---|---|
| `MOUNT/.transactions/ID` | Independent of renames | A Samba share of a subdirectory cannot reach it. `../lib` in a symlink is wrong. |
| `DIRECTORY/.transactions/ID`, like `.snapshots` | Within every share that has the directory | Needs a virtual node per directory. `../../lib` silently names another file. It vanishes with the directory, in just the conflict whose data must stay. |
| **`PARENT/.transaction-ID`** | `..` and relative symlinks are right, and there is no virtual node | A mount's root has no parent |

In 0.5 the name resolved in every directory of the volume, which covered the root, a share of the directory itself and a removed parent.
That [bypassed the kernel's checks](path-authority.md), so it now resolves only on the way to its directory.
The kernel gives a directory one dentry, and moves it to wherever it was last looked up. So only the owner's lookup may use a new
parent: another user could otherwise redirect the owner's `..`. Another user's lookup under the present parent succeeds, and the
next request fails, because a failed lookup unhashes the dentry and breaks the owner's `getcwd`.

A lookup of the name is answered from the lease on the root's permissions. Asking for the transaction's state instead would add a
round trip to each of the three path walks of a replaced file.

## Node ids

A tagged inode has 64 bits, and a node id has room for 44 beside the volume's index. So a view gets a slot, in the bits of the index,
and a flag. The first plan was one more index in the table of volumes. That table probes linearly, so removing a view would have
changed the index of a later volume.

A slot can be reused once the kernel has no inode of the view's root: every dentry and open file below pins it. Counting lookups against
FORGET is inexact across a crash, but an invalidation of the root returns ENOENT exactly then. The table checks that whenever it has doubled.

## Reaching the mount

An ioctl on the directory, as for `release exec`. A client of its own would need a certificate that ordinary users lack, would not know
the mount's floor, buffered writes or pending closes, and could claim any user id. An ioctl is also repeated by a successor, under the
mutation journal, so a crash of the mount neither begins nor commits twice.

The directory handle of `run` is the proof that it lives. One rule cleans up after a released handle, a cancelled begin and a restart:
abort each transaction of this session that has no job, unless its commit has failed, in which case detach it from the session.

## What can go wrong in a job

| Hazard | Decision |
|---|---|
| `tool &` outlives the command | Wait for all descendants. Committing at the command's exit would publish a part. The cost is that a daemon blocks the commit. |
| RELEASE is asynchronous, so a file looks open after its writer has exited | The commit waits while a RELEASE of the view is in progress, and 2 s for one to arrive, also from another host. Only a refusal pays that. |
| A descriptor that has written nothing is unknown to the servers | The mount refuses. It knows no paths, so the command finds them in `/proc`. |
| Another host moves the directory. The next lookup of its name makes the kernel detach the bind mount in every namespace, and the job's absolute paths lead to the live volume. | The job's processes have a tag, and the mount refuses their changes of the live volume while their mount table lacks the view. Watching the table from `run` is too late for the call that has caused the lookup. A read-only rest of the mount would break tools that write logs. |
| The same, but the job only reads by that path. The first version ignored this, and `for f in $(find DIRECTORY)` found nothing, exited with 0 and committed a part. | The commit is also refused if the bind mount is gone at the job's end, or if a job's lookup on the covered path has changed its result while the mount was elsewhere. A local rename and its reversal leave no other trace. |
| `mkdir -p` of an ended view's path, after which a repeated commit succeeds | No mount creates such a name. |
| A user namespace maps only the caller's ids | Accepted. A root mount could do the bind mount for the caller, but the caller needs `CAP_SYS_ADMIN` to enter any mount namespace. |

## Measurements

Two runs of `tools/benchmark.py transactions --repeat 5`, with the cluster in tmpfs, on 32 cores that other work overloaded. So the times
say little, and only the alternating writes can be compared. Each file is written and renamed. The first run polled a commit at intervals
of up to 50 ms instead of 5 ms, and lacked the check of a job's lookups.

| | Goal | Load average 130 | Load average 85 |
|---|---|---|---|
| 300 files of 4 KiB: median rate in `run` and in `begin`'s view, against outside | 0.8 | 0.88, 0.89 | 0.98, 1.07 |
| 4 files of 16 MiB, likewise. Single runs differ by up to a factor of 2. | 0.8 | 0.72, 0.86 | 1.05, 0.96 |
| The program's start, which the next two rows include | | 70 to 107 ms | 43 to 74 ms |
| `transaction begin`, with 1,000 files | 100 ms | 87 to 158 ms | 80 to 133 ms |
| `transaction commit` of 1,000 replaced files | 100 ms | 254 to 479 ms | 262 to 440 ms |

On [an idle VM with a disk](../docs/performance.md#transactions), in three runs of three repetitions, `begin` took 26 to 43 ms with 1,000 files and
25 to 39 ms with 10,000, and writes ran at 0.94 to 1.10 of the rate outside. **The commit misses its goal there too:** 84 to 192 ms, with a
median of 133 ms and 8 of 9 above 100 ms. The times include 19 to 31 ms for the program's start.
