# check5-3: concurrent `syncfs` calls succeeded although a buffered write was lost

**Found by** an independent model-run test of the fix for [KB4](KB4-syncfs-saves-nothing.md), on Debian's 6.12.

**Showed as** `[0, EIO, 0, EIO]` from four threads with their own descriptors, during an outage. One thread always got EIO, and so did all on 6.1.

**Cause.** The [relay](../../sync-relay.md) reported a failed flush only by failing the write of its loop device. The kernel keeps that error in a flag,
which the first waiter clears. Linux 6.1 also records it in the mount's superblock, where each open file description sees it. 6.12 does not; that this
began with 6.6 is from memory.

**Fix.** Before the relay fails the write, `SyncErrorFile` records an error in the superblock. The only way to do that is a failed write-back of a mapped page
of the mount. So a thread of the mount opens a file that no volume has, by its file handle, dirties its page and syncs it. The connection itself answers that
thread's requests, and fails the WRITE. The thread's permission check of the root cannot ask the cluster, so its GETATTR gets a reply that the kernel ignores.

| Option that lost, by reasoning | Why |
|---|---|
| Several dirty pages of the loop device | All have the one flag. |
| Delay the write until the flush succeeds | Lost changes never come back, and every `sync` of the host would wait. |
| Buffer nothing from 6.6 to 6.17 | Those are the kernels of most current distributions. |
| Open the file by name on every mount | A creation in the root holds the directory's lock during an outage. Only `mount --all`, which has no file handles, uses the name. |

**Cost.** About ten local requests for each failed flush, and nothing otherwise. As on 6.1 and on local file systems, each descriptor that was open then reports the error once.

**Limits.** If the mount has been moved, covered or lazily unmounted, or its thread needs over 30 s, only the device's error remains, and the log says so.
Threads that share one descriptor share one report. By reasoning, on 6.16 and 6.17 a kill between the thread's read and its `fdatasync` leaves a dirty page for which the exit waits. Neither kernel was run.

**Test.** `test_concurrent_syncfs_calls_all_fail_if_buffered_writes_are_lost`, which `test_old_kernel.py` also runs on 6.12.
