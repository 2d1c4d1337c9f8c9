# KB38: with slow disks a group has no leader for over 60 s

**Found by** the simulations in [slow nodes](slow-nodes.md). **Open.**

**Shows** when the leader of three members is killed. The table counts the seeds, of 10, that had no leader yet.

| Each disk operation takes up to | After 60 s | After 600 s |
|---|---|---|
| 4 s | 1 | 0 |
| 8 s | 10 | 0 |
| 16 s | 10 | 4 |

**Cause,** by reading. An election needs several writes in series, and `ExtendElectionTimeout` adds at most 4 s. A higher bound was not tried: it
would also lengthen the election after a single stalled write. Delaying `fdatasync` of real servers with strace did not slow their
election, because the log is written through io_uring.

**Test.** `GroupScenarioTest.ElectionCompletesWithinAMinuteOnVerySlowDisks`, an expected failure.
