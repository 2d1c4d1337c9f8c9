# review-10: a node aborts if it cannot start a thread

**Found by** an independent model-run review of the handling of disk errors.

**Showed as** SIGABRT of a store at the limit on tasks.

**Cause.** `WorkerPool` did not catch the exception of `std::thread`.

**Fix.** The job stays queued, and a pool without a thread tries again every 20 ms. Running it on the loop was rejected, because
some jobs of a mount wait for that loop.

**Test.** `test_store_survives_a_time_without_new_threads`.

**Mounts** had the same mistake in three places. Without a further device thread, the running threads and the loop do its work. A
notification to the kernel waits for its thread. `release exec` warns that an unmount will not reach the job, which has no test. The other
tests are `test_mount_replies_without_new_threads` and `test_mapping_is_refreshed_after_a_time_without_new_threads`.
