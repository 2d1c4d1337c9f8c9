# review-10: a node aborts if it cannot start a thread

**Found by** an independent model-run review of the handling of disk errors.

**Showed as** SIGABRT of a store at the limit on tasks.

**Cause.** `WorkerPool` did not catch the exception of `std::thread`.

**Fix.** The job stays queued, and a pool without a thread tries again every 20 ms. Running it on the loop was rejected, because
some jobs of a mount wait for that loop.

**Test.** `test_store_survives_a_time_without_new_threads`.
