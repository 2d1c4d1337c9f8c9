# disk5-5: the meta server with the least space stays full after deletions (open)

**Found by** an independent model-run test of full disks.

**Showed as** one of three replicas with no free space, a minute after every file had been deleted. Enlarging its disk ended it, with no loss.

**Cause.** Writes are refused only when no quorum has space, so a minority uses up its headroom and its reserve. Its log write and its
checkpoint then retry for ever, and the deletions never reach its store. It deletes that store only during a snapshot transfer.

**Tried.** No fix has been attempted, for lack of time; the startup reserve of disk5-3 frees too little. A follower with low space could
refuse entries while a quorum has space, or one that stays full could request a snapshot. Both change which members can form a quorum,
and need long runs of the simulation.

**Test.** `test_deletions_free_the_smallest_meta_disk` (expected failure).
