# disk5-5: the meta server with the least space stays full after deletions

**Found by** an independent model-run test of full disks.

**Showed as** one of three replicas with no free space, a minute after every file had been deleted. Enlarging its disk ended it, with no loss.

**Cause.** Writes are refused only when no quorum has space, so a minority uses up its headroom and its reserve. Its log write and its
checkpoint then retry for ever, and the deletions never reach its store. It deletes that store only during a snapshot transfer.

**Fix.** While a quorum has space, the leader sends a snapshot to a follower with low space that has written no entry for 5 s, which
makes it delete its outdated store. Until that snapshot is installed, the follower refuses the entries that the others have already
committed, because they would take the freed space. While space is low, each checkpoint or snapshot also removes all but two spare log segments.

**Cost.** A follower whose disk another program keeps full loses its outdated store sooner, and needs a whole transfer later. While
the map does not fit its disk, the transfer is repeated.

**Test.** `test_deletions_free_the_smallest_meta_disk`.
