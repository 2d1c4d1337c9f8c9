# stress-14: with thousands of waiters, a free lock passes on once in seconds

**Found by** an independent model-run stress test.

**Showed as** 6 acquisitions in 20 s with 3,000 waiters on one host.

**Cause.** Each waiter saw the free lock and committed an attempt, and the winner's unlock queued behind all of those.

**Fix.** Of the waiters for the same type and range, one polls. A waiter whose owner holds a lock on the file has other conflicts, and
polls by itself. So does each waiter after a failed poll. Waiters for different, overlapping ranges still compete.

**Test.** `test_free_lock_passes_through_many_waiters`.
