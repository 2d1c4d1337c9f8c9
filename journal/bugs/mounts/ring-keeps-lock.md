# ring-keeps-lock: a killed mount's successor never starts (fixed)

`test_changes_apply_once_across_restarts_and_detachments` hung in 4 of 16 runs. A thread of the killed server waited in `statx` for its own mount,
which only the successor could answer. That thread has private descriptors, but it keeps the address space, and so the mapping of an io_uring. The ring
retains the lock on the state directory, for which the successor waited.

A live mount had no ring until its floor was written directly: the successor's read of the floor then missed the page cache, and that created one.
Now a read from the start of a file creates none. The test also checks that the mount has no ring.

A release mount needs its ring for the disk cache, as in 0.4, and sends notifications that can wait. No hang has been seen there, but none is excluded.
