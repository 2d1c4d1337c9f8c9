# check7-3: a returning writer went on reading stores that the servers had refused

It was found by an independent model-run test of the fix for [host-2](host-2.md). Another host's reader still had the mappable file open when its silent writer returned.
The first `msync` got EBUSY. After the reader's close, `msync` succeeded, and the two hosts read different bytes.

The kernel marks a page clean even if its write-back fails, and the mount only recorded the error once per handle.

A write-back that ends with kBusy now fails the file's handles, as a loss of buffered writes does. The mount drops the pages, and calls get EIO until the file is closed.

Cost: the file must be reopened, as in 0.5. The stores are still lost, which is what remains of host-2.

Test: `test_host_with_an_expired_session_does_not_read_stores_that_were_refused`.
