# KB38: with slow disks a group has no leader for over 60 s

**Found by** the simulations in [slow nodes](../../slow-nodes.md).

**Shows** when the leader of three members is killed. The table counts the seeds, of 10, that had no leader yet.

| Each disk operation takes up to | After 60 s | After 600 s |
|---|---|---|
| 4 s | 1 | 0 |
| 8 s | 10 | 0 |
| 16 s | 10 | 4 |

**Cause.** An election needs several writes in series, and `ExtendElectionTimeout` added at most 4 s. Delaying `fdatasync` of real
servers with strace did not slow their election, because the log is written through io_uring.

**Fix.** The bound grows fourfold with each further slow write while a member knows no leader, up to 32 s. A single stalled write
still adds at most 4 s. With the same seeds, an election now takes 14 to 28 s, 36 to 72 s and 77 to 124 s.

**Cost.** After several very slow writes in a row, a member whose disk has recovered can wait 32 s before it campaigns.

**Test.** `GroupScenarioTest.ElectionCompletesOnVerySlowDisks`, which 9 of its 10 seeds failed before.

**Open.** From 8 s on, an election can still exceed the minute. `ElectionCompletesWithinAMinuteOnVerySlowDisks` is the expected failure.
No timeout can close the gap. A leader serves only after three durable writes in series: its own vote, a voter's, and its first entry.
With writes of over 20 s each, those alone exceed the minute, and omitting one would let a crash forget a vote or a commit.

**Failed attempt.** Allowing the full extension after the first slow write gave 28 to 71 s with disks of 8 s, and 49 to 120 s with disks of
16 s. A bound of 128 s gave up to 85 s and 145 s. Neither keeps the minute, and both would delay an election after a single stall.
