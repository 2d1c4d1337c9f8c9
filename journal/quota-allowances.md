# Quotas under write-back, and per user

## The problem

Three reproduced faults of 0.2:

- With `--write-back` at a full quota, `echo x > file` succeeded and left an empty file. The error came from `close`,
  which shells ignore.
- Sequential temporary files of 3 MiB got `EDQUOT` in an empty volume of 8 MiB. Data written after the unlink counted until
  reclamation, which waits about 10 s for every session's report.
- After truncating 64 MiB to 0 and extending the file again, `st_blocks` included the chunks that awaited deletion. Their
  deletion revoked no lease, so the mount kept the wrong value.

The options below were compared by reasoning. Only the chosen ones were built.

## Allowances

| Option | Verdict |
|---|---|
| No leases on a volume with a quota | Correct, but most studio volumes have a quota. |
| No leases within a margin of the quota | No margin is right: 6,400 hosts can buffer 128 MiB each. |
| An allowance per session | It needs its own grant, recall and expiry, and one per user as well. |
| An allowance per write lease | Chosen. It travels in existing replies, and ends by the lease's recall. A file has one owner, so it also serves user quotas. |

- The limit is cumulative over the lease, and only grows. A "remaining bytes" figure would be wrong whenever replies through
  different gateways pass each other.
- Overwrites use allowance too, because the host does not know the holes. The commit's result returns it.
- A buffered change never gets `kRecallNeeded`: two holders would wait for each other. The late change of a broken lease is
  the exception, because no recall waits for it.
- A refused operation stops grants from that quota for 3 s. Otherwise new leases could take each byte that a recall frees.
  The pause is per quota, so one user at the limit does not end the others' buffering.
- A broken lease must free its bytes, or a dead host would block a volume. Its late writes could then fail or exceed the
  quota. At first they exceeded it, because a program has seen them succeed. That bounded nothing: it was
  64 MiB for each file of each silent host. Now they need room, and fail as after a conflicting write (I18). Keeping the bytes
  reserved until the session expires would refuse others for 60 s although there is room, and need the same rule afterwards.
- A change of the owner is not buffered under an allowance. Only the shard knows the new owner's room.
- A volume without a quota has no allowance rows and no accounts, and sends no additional message.

## Accounts per user

Accounts for all volumes would cost every write a second record, and every upgraded volume a scan. So they begin with
the first user quota. A cursor divides counted from uncounted inodes, which keeps the accounts exact during the count. A
"counted" flag in each inode would have put every inode into the next release's and mirror's difference.

## Allocated bytes after a large truncation

The chunks are deleted later because the work is unbounded, and counting their bytes is as unbounded. A summary tree per file
would be exact, but would cost each write. Instead `Inode::removed_bytes` is computed: by arithmetic for a file without holes,
and otherwise from whichever side of the range has at most 1,024 chunks. If neither has, it is a lower bound, and the leader
revokes that file's leases before each reclamation step.

## Measurements

One local cluster, on 32 shared cores at a load average of 35 to 55. Five alternating runs of two `--write-back` mounts:

| Workload | No quota | Volume and user quota |
|---|---|---|
| 128 MiB in writes of 64 KiB, MiB/s | 595 to 686, median 652 | 624 to 735, median 665 |
| Files of 64 KiB, one at a time, per second | 220 to 256, median 235 | 229 to 264, median 233 |

| One run each | 20,000 files | 200,000 files |
|---|---|---|
| Setting the first user quota | 33 ms | 40 ms |
| Its background count | 0.8 s | 2.5 s |
| Showing the quotas | 35 ms | 30 ms |

A writer that kept its lease stopped buffering 1 to 3 s after the stores fell below 2 GiB.

The kernel sends RELEASE without waiting, so nothing orders a temporary file's `CloseFile` before the program's next write.
We first relied on the write having to reach the stores: with room for only one file, none of 6,000 rounds got `EDQUOT`. On a
saturated machine the two-mount model then found one. So FLUSH, for which `close` waits, now sends `UnchargeFile` if the file has
no name. It cannot send `CloseFile`: another descriptor may still be writing, and the file may just have been linked (I17).
