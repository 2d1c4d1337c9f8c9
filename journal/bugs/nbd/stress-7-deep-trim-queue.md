# stress-7: a deep queue of NBD trims fails with EIO

**Found by** an independent model-run stress test.

**Showed as** EIO for 15 of 192 trims of 2 GiB on a healthy cluster.

**Cause.** A shard refuses a 65th pending removal of a file. The refused trims retried in no order, and some used up `--io-timeout`.

**Fix.** An NBD server sends trims above 8 MiB one at a time, and the wait for a turn has no timeout. After a failed trim the queued ones
start at once, so that in an outage their timeouts do not add up.

**Cost.** Each large trim has a commit of its own. Hundreds of threads that punch large holes into one file of a mount have no such queue.

**Test.** `test_deep_queue_of_large_trims_succeeds`.
