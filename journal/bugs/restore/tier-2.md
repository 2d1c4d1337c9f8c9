# tier-2: a second restore read another file's bytes from the bucket

**Found by** an independent model-run test.

**Showed as** a successful read of the wrong file's bytes, with a clean `fsck`. Monday's backup was restored and archived a file; Tuesday's backup was started later.

**Cause.** The restored shard issued the lost generations again, and each began at sequence 1. The same object id gave the same key and cipher key, so the put replaced Tuesday's object.

**Fix.** A generation's first sequence is the time in seconds and 30 random bits (`ChooseFirstSequence`). See [the design](../../restored-clusters.md).

**Cost.** A sequence takes 9 bytes in messages and log entries instead of 1 to 4; stored keys and extents had 8 already. Each new generation commits one more watermark. No format changes.

**Tests.** `RestoreTest.NoIdentifierNamesTwoContents`, `FirstSequenceTest`.
