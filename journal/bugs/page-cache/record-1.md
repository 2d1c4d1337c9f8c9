# record-1: an asynchronous write beside a truncation left a false end of file

It was found by an independent model-run test. AIO reads and `sendfile` on the writing host returned 0 bytes of an acknowledged write.

The mount assumed that a write's reply raises the kernel's size. `fuse_aio_complete` does that only for a write that extended the file at its
submission, and a truncation had lowered the size since.

A write that ends between the kernel's lowest possible size and the highest that it has had now refreshes the size before its reply, after any
truncation of this host has been applied. The refresh is omitted if `/proc` shows the thread in a synchronous write that fits the request.

Cost: after a truncation of an open file, each write up to the old size reads `/proc/TID/syscall`, and a hidden one costs a query and a notification.

Test: `KernelHasTheSizeOfAnAsynchronousWriteBesideATruncation`, for which the simulated kernel has gained asynchronous writes.
