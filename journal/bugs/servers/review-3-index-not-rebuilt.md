# review-3: a store never rebuilds an index whose damage a compaction finds

**Found by** an independent model-run review of the handling of disk errors.

**Showed as** checkpoints that failed for good, and then a store that could not start.

**Cause.** A failed checkpoint closed the index, which turned `kCorrupt` into `kUnavailable`, so the store only reopened it.

**Fix.** The closed index keeps that error, and a start rebuilds too.

**Test.** `test_store_rebuilds_an_index_whose_damage_a_compaction_finds`. Two smaller versions of it passed without the fix,
because some read met the damage first.
