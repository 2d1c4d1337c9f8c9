# A truncation's reply undid the refresh for another host's later write

An independent model-run test of the mount's page cache found it. Another host appended between the commit of an `ftruncate` and its
reply. The kernel then kept the truncated size: `sendfile` ended early, and a mapped store under a lock was cropped and lost.

The kernel takes the size of a SETATTR reply unconditionally, and the inode still counted as covered. Now `InodeWatcher` follows the
reply to each mutation of an open inode until the kernel has applied it, and refreshes again if a refresh has overtaken it. A lock
in between refreshes the size itself. The reply also has the newer attributes if the refresh has already dropped the pages. It cannot
while that drop waits for a dirty page, which only the truncated size discards; the kernel's size then lags by one refresh.

A store without a lock was still cropped in that time, and so was one to any append that the mapping had shown between a growth's
drop and its notification of the size. Now that refresh raises the size itself, and a page read of a writable file waits for a
growth in progress. Waiting for the next refresh instead failed, because its drop waits for the page of that read. If no
refresh has begun, the read raises the size itself, without a drop.

A refresh that began during such a read held the file's lock and waited for the page, so the read went ahead after 50 ms, and the
drop cropped a store. Now the drop lends the lock to the read. If the size still cannot be raised, the page ends at the kernel's
size, so a mapping does not show bytes that a store could not reach. This host's own append raises the size before its reply, because
the kernel drops the written page first (by the source; no test fails without that).

A store to bytes that the mapping has not shown yet, on a mount that lags, is part of KB12.

Cost: a look at the caller in `/proc` after each such mutation, off the request's path. Such a page read waits for
the growth's search of `/proc`. One notification for each append to a file that is mapped for writing.

Tests: those with `overtakes_a_truncation` or `only_the_mapping` in `test_mount_overtaken_replies.py`.
Also those with `store_to_an_append` or `stores_to_appends` in `test_mount_mixed_access.py`.
