# tier-15: a take-over kept the objects of the original's later generations

**Found by** an independent model-run test.

**Showed as** objects that `gc` never deleted, so that `storage-class remove` was refused.

**Cause.** An object whose generation the shard had not issued was undecided.

**Fix.** From feature version 6, an unreferenced object in a bucket is dead unless its generation is attached: the shard would issue that generation with other sequences.
Objects on stores keep the old rule.

**Cost.** None measured.

**Test.** `RestoreTest.NoIdentifierNamesTwoContents`.
