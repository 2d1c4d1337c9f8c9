# Two exporters

## Problem

Stable [handles](file-handles.md) let a client continue at another exporter. That also needs the same handle bytes from the server, one active server at a time,
and an answer for locks.

## Ganesha's file system id

FSAL_VFS puts the file system's id into each handle. FUSE reports 0, so Ganesha 4.3 takes the device number (`posix_get_fsid`), which differs between hosts and
mounts. I had expected `Filesystem_Id` to replace it, but that changes only the attribute.

| Option | Verdict |
|---|---|
| `fsid_type = Major64` | Chosen. It keeps only the major number, which is 0. So a server exports one mount. |
| `fuseblk` on a loop device with a UUID | Allows several, but changes every mount's type and unmount for one server's sake. |
| A preloaded `statfs`, or filling up device numbers before the mount | Fragile |
| The kernel's nfsd with `fsid=` | Would allow several. Not tried. |

Ganesha's squashed group, -2, is the group that a release mount's root denies, so the configuration names 65534. Its client ids start from the second of its start,
and a failover starts all servers in one second, so each has its own `Server_Owner`.

## Who is active

keepalived or CTDB would move the address in seconds, but neither stops a paused exporter from applying a write that its client has since repeated and overwritten elsewhere. A mount
already has that fence: once another host has taken one of its locks, it refuses every change until the holder closes the file. So a `flock` in the volume is both the election and the
fence, at the price of 60 s for a lost host, which is less than Ganesha's grace period of 90 s. The lock must outlive the server's last process, so those inherit a pipe that keeps the holder running.

## Locks

With a grace period and a shared recovery directory, clients would reclaim their locks. But Rowan has no grace period: another host can lock, change and unlock the file in between, and the client
would never know. `Graceless` refuses the reclaim, so Linux marks the lock as lost and fails the file's I/O. It also makes the new server usable at once. Linux's SMB client has no such rule:
it locks again silently, which the manual states.

## Rates

`tools/benchmark.py nfs`. The guest is emulated, so its rates say nothing, and Debian's libnfs 4.0 cannot encode an NFS 4 write of 1 MiB. The client is therefore a small one in Python.

The first runs read 213 to 246 MiB/s with one thread and 360 with eight, against 1,300 and 2,900 on the mount. I suspected the mount's read-ahead, but the CPU times showed two allocators:

| Reading 200 MiB | CPU, ms | Page faults |
|---|---|---|
| The benchmark's client, which copied each reply several times | 550 | 147,000 |
| With one buffer | 100 | 500 |
| Ganesha, whose malloc maps each buffer of 1 MiB anew | 240, 260 | 51,400 |
| With the unit's `MALLOC_MMAP_THRESHOLD_` and `MALLOC_TRIM_THRESHOLD_` | 150, 120 | 6 |
| The mount, for Ganesha; for a local reader | 280; 170 | 9,700; 600 |

Without its attribute cache, Ganesha opens, examines and closes a file or its directory about ten times for each NFS open. That is the price of fresh answers, and halves the rate of small files.

## Ganesha or the kernel's server

Four bugs came from Ganesha acting as root, or from its own habits: [export-2](bugs/access/export-2.md), [export-8](bugs/unfinished-files/export-8.md),
[export-10](bugs/directories/export-10.md) and [export-16](bugs/access/export-16.md). So I exported a mount by the nfsd of Debian's 6.1, in the emulated guest, to that kernel's own client.

| Check | Result |
|---|---|
| A user whom an ACL denies; another user | Refused; admitted |
| Unfinished files 6 s after a `cp` | None |
| Versions of the volume for a `cp` of 3 MiB: on the mount; through nfsd | 15; 779 |

Its permissions are right, but every 4 KiB becomes a commit of its own. I take the cause to be that nfsd passes a write as one kernel buffer for each page, and that FUSE sends each buffer of a direct
handle as a request; I did not trace it. At 1.2 ms for an idle commit, that is 3.4 MB/s for a stream, and one leader's 44,000 commits per second would carry 180 MB/s for a whole volume. Ganesha writes at over 90% of the mount's rate.
Its threads also belong to no process, so nothing would keep the failover lock until they have ended. Ganesha stays. I did not try listings or a failover with nfsd.

| How the mount learns of the server | Verdict |
|---|---|
| An option that `rowan-failover` demands | Every exporter would need a change of its fstab, and a server that is started by hand would be unsafe. |
| A switch that `rowan-failover` sets | The script would have to guess which server it runs. |
| The process name of a caller with user id 0 | Chosen, as for `smbd`. It needs no set-up, and changes nothing for other callers. |

A release mount lets the kernel cache attributes for good, so a GETATTR may never arrive. The server's STATFS, which precedes its export, ends that for inodes with xattrs.

| For an inode with an ACL | Verdict |
|---|---|
| Refuse it | The server looks up every name of a listing, so one such file would fail its whole directory. |
| Show only the owner's bits | Most ACLs only add a user, and everybody else would lose access. |
| Show the bits that the ACL gives to every member of each class | Chosen. |
