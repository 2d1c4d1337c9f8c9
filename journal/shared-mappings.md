# Shared mappings of live files

Live files have direct handles, so that a `read` is one request and cannot tear. From Linux 6.6 on, `FUSE_DIRECT_IO_ALLOW_MMAP` lets such a
handle be mapped with `MAP_SHARED`, and 0.2 to 0.4 used it ([write-back](mapping-write-back.md)). But the kernel drops a direct file's pages at
every `mmap` and `write`, without a request, even while a read has pinned them. 0.4 made up for that by storing into its callers' memory.
Six known issues remained, most of them caused by earlier fixes, and RHEL 9 had no shared mappings at all.

## Options

The figures are from a raw FUSE prototype on Linux 6.1, 6.12 and 7.3, without a cluster.

| Option | Outcome |
|---|---|
| Keep the flag | The bytes of a pinned read were lost beside a second `mmap`, a `write` and any `ftruncate`. |
| Keep the flag, and fail only writable mappings | `fuse_file_mmap` sends no request. |
| Cached read-only handles, with replies held until earlier reads have ended | `pread` was right, but 69 of 6,455 io_uring reads tore on 7.3. One computing thread delayed a `stat` for 2.8 s. Cold random reads took 2.3 times as long. |
| Refuse all shared mappings | Sound, but SQLite's WAL mode and LMDB stop working. |
| Refuse them, except for files that a name selects, which get cached handles and one owner | Chosen. Only a shrinking `ftruncate` still lost a pinned read. |

Nothing in an OPEN predicts an `mmap`, but the name does. The choice needs no proof: a wrong guess gives ENODEV or the exceptions in
`docs/mappable-files.md`, never unprotected pages. `FUSE_AUTO_INVAL_DATA` stays off, because with it an append and another host's read also lost
pinned reads.

## The cache lock

It is an ordinary lock record with a reserved owner. So it is retained across restarts, repeated until its unlock commits, reclaimed after an
expiry and moved with its volume, all by existing code. A count in the volume's header spares writes the scan of the lock table while no
mappable file is open.

| Question | Decision |
|---|---|
| Another host writes the file without the pattern | Its unfinished mark conflicts with the lock. Otherwise a mere reader would fail that writer's next write. This also covers write leases of live sessions. |
| A reader conflicts | It waits 1 s before it takes a direct handle, because the RELEASE of a writer that has just closed is asynchronous. |
| An expired holder | Any change of the data deletes its record, so a reclaimed lock proves that its pages are current. Other readers do not, or one outage would kill every job that maps a shared array. |
| Reverts | Refused. Breaking the lock would need the holder to drop its pages before the revert ends, and would lose its stores. |
| `--write-back` | A lock delegation can stand beside the cache lock, so SQLite's locks stay local. |
| Before feature version 5 | No file is mappable. The lock of 0.4 does not stop writes, so it cannot protect pages. |
| `utimens` with dirty pages | 0.4 dropped the pages first, to keep the time. That drop can lose a pinned read, and POSIX allows the later update. |

## The kernel's size

A cached handle uses the kernel's size for appends and faults without a request. The open's GETATTR precedes the lock, and the other host may
truncate the file during the wait. So the first open sets the size with `PageCache`'s probe. A mount without root cannot probe a file that nobody
has open, and replies ESTALE once, after which the kernel walks the path again.

Afterwards no reply may have another size, because the kernel would discard dirty pages. LOOKUP and the probes can be answered from attributes that
precede their request, so for a cached file they fetch the size again.

A growing truncation raises the size with a store notification before its reply. Unlike `RaiseCachedSize`, it must not invalidate the last page:
during a truncation the kernel holds back the write of a dirty one.

## What stayed

- The watchdog: a notification can also wait for a clean page's READ (`bugs/mounts/connector-11-killed-mount-hangs.md`).
- A worker writes the replies to direct reads while a mappable file is open for writing. The kernel locks an asynchronous read's buffer within that
  write, and the holder of the lock may be waiting for a WRITE.
