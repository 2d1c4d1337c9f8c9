# A read into a shared mapping left zero pages

An independent model-run test of the mount found it with one process and no fault. A later one lost about 10% of such reads with
`--write-back` and a write to the same page every 2 ms.

**Cause.** The kernel pins a direct read's buffer. An invalidation removes pinned pages all the same, so the reply filled orphans.
The poll invalidated the file because it took the host's own truncation for another host's change. In Linux 6.12,
`fuse_file_mmap` and `fuse_direct_io` also drop pages, before any request.

| Attempt | Outcome |
|---|---|
| Drop less: a watch (bug-KB12), and no `FUSE_CAP_AUTO_INVAL_DATA` | Kept. Locks, `utimes`, evictions and other hosts still cause drops. |
| Refuse with EINTR a read whose buffer may have been dropped (`PinnedPages`) | It missed the kernel's own drops and other mounts, and caused mount5-7, page3-2 and client4-8. Kept for buffers that are unknown. |
| Store the data through the caller's mapping before the reply, and load it again | Built. It needs no knowledge of drops: the reply only repeats bytes that are already dirty or saved. |
| For an unknown buffer, also refuse if a page that was written back has been read again or is missing | Built. Pinning dirties a page, so this shows the kernel's own drops once they have passed it. |

Mounts tell each other that they have mapped files by a lock on `/dev/fuse`.

**Cost.** A direct read of a process with a writable mapping of a live file takes a hop to a worker, which reads five entries of
`/proc`. So does that of any process after a page read of such a file: see bug-page8-1. A read into such a mapping copies its data
three times.

**Open.** The store needs the buffer's address. A READ lacks it, and `/proc` does not show it for AIO, io_uring or a hidden caller.
Such a read is still lost if the kernel's drop reaches its page after the check, because `fuse_direct_io` and `fuse_file_mmap` ask
nobody first, or if it is from another mount. No request at all shows an `O_DIRECT` read from another file system.
Expected failure: the case `other-mount` of
`test_asynchronous_read_into_a_mapping_is_saved_or_refused_beside_another_mmap`.

**Tests.** `test_mount_reads_into_mappings.py`, and `test_read_into_a_mapping_is_saved_although_its_pages_are_dropped` and
`test_own_changes_and_stat_drop_no_pages` in `test_mount_kernel_state.py`.

**Closed in 0.5.** Direct handles refuse `MAP_SHARED`, so this mechanism and its tests are gone: see [shared mappings](../../shared-mappings.md).
