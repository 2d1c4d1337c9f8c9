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
