# A `read` into a mapping got EINTR after another thread's finished `pwrite`

**Found by** an independent model-run test of live mounts: 15 of 15 reads. A regression of the fix of client4-2.

**Cause.** A write or copy counted as a drop of all pages of its file.

**Fix.** It counts only for its own pages. The kernel drops those of the whole call, so a write that may have other parts (a
vectored, split or hidden call, or a splice) still counts for the file.

**Cost.** One read of `/proc` per write to a file with an `O_RDWR` handle and cached pages.

A write to a page of the buffer still failed the next read once, because no request shows that the drop came first. The last fix of
bug-mount-1 ends that for synchronous reads.

**Test.** `test_read_into_a_mapping_succeeds_after_another_threads_write`.
