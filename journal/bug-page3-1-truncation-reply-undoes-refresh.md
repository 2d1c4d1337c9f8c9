# A truncation's reply undid the refresh for another host's later write

An independent model-run test of the mount's page cache found it. Another host appended between the commit of an `ftruncate` and its
reply. The kernel then kept the truncated size: `sendfile` ended early, and a mapped store under a lock was cropped and lost.

The kernel takes the size of a SETATTR reply unconditionally, and the inode still counted as covered. Now `InodeWatcher` follows the
reply to each mutation of an open inode until the kernel has applied it, and refreshes again if a refresh has overtaken it. A lock
in between refreshes the size itself. The reply also has the newer attributes if the refresh has already dropped the pages. It cannot
while that drop waits for a dirty page, which only the truncated size discards; the kernel's size then lags by one refresh.

Cost: a look at the caller in `/proc` after each such mutation, off the request's path.

Tests: those with `overtakes_a_truncation` in `test_mount_overtaken_replies.py`.
