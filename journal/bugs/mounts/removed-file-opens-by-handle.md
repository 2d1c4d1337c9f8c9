# A handle opened a file that had been removed

**Found by** an independent history under faults: 78 such opens in 493,000 calls.

**Cause.** The mount refuses a file without links in the LOOKUP of a handle. The kernel sends none while it caches the inode, and an unlinked inode
exists for about 10 s. The OPEN could not simply refuse it: an `open` by path that races with a replacement must succeed, and the kernel repeats it only once.

**Fix.** The OPEN of a file without links that this host does not have open gives ESTALE if its call is `open_by_handle_at`. If the call is not visible, it does so
unless the thread has just looked that file up.

**Test.** `test_handle_of_a_removed_file_is_stale_although_the_kernel_has_its_inode`.
