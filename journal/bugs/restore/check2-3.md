# check2-3: a full bucket could not be freed after a stop of all stores

**Found by** an independent model-run test of the fix of [tier-1](tier-1.md), which had caused it.

**Showed as** a `gc` that asked for `--take-over`, which failed because the bucket was full.

**Cause.** The proof of ownership followed the put of the marker. Each failed attempt also added a token, until the marker's own had left the catalog's list.

**Fix.** If the marker has an own token, the take-over replaces that one, and tolerates a full bucket. It costs one more read.

**Test.** `FullBucketCanBeTakenOverAndFreed`.
