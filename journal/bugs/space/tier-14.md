# tier-14: the recall of a clone omitted what only its snapshots share with the source

**Found by** an independent model-run test.

**Showed as** "All data ... is in the default class", while a snapshot of the clone still needed the bucket.

**Cause.** Inherited objects were found by a walk of the live volume alone.

**Fix.** The recall also walks each snapshot, including the deleted ones that can be restored.

**Cost.** One walk for each snapshot of a clone whose ancestor has a cold class.

**Test.** `test_recall_of_a_clone_includes_its_snapshots`.
