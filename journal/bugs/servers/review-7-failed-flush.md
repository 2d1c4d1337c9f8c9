# review-7: a store stays down after its flushes work again

**Found by** an independent model-run review of the handling of disk errors.

**Showed as** "the index is being recovered" for good, after 15 s of failed flushes.

**Cause.** A sync error is permanent for a descriptor, and the replay of a segment began with a sync of the cached one.

**Fix.** The replay drops that descriptor. The writer has already truncated the segment to its synced part.

**Test.** `test_store_recovers_when_its_flushes_work_again`.
