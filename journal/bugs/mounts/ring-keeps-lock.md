# ring-keeps-lock: a killed mount's successor never starts (fixed)

`test_changes_apply_once_across_restarts_and_detachments` hung in 4 of 16 runs. A thread of the killed server waited in `statx` for its own mount,
which only the successor could answer. That thread has private descriptors, but it keeps the address space, and so the mapping of an io_uring. The ring
retained the lock on the state directory, for which the successor waited.

| Fix | Outcome |
|---|---|
| A read from the start of a file creates no ring | Removed. It spared only a mount that reads nothing but record files. |
| A ring retains the lock only from its first write on | Kept. It is not enough for a release mount, whose ring wrote the disk cache. |
| Only synced writes use the ring, and a mount makes those on a worker | Added. No mount's ring retains anything. It costs the disk cache one wake-up per batch. |

The release mount's deadlock was real. On Linux 6.1, `test_mount_that_is_killed_during_an_invalidation_exits` hangs without the last fix once the mount has
written its disk cache. On 7.3 the blocked thread dies, so the test also checks that the ring has no registered file.
