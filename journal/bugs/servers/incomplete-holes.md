# incomplete-holes: the real holes of a file that lacks map records give EIO

It is open, as a limit of [the mark of such files](../../old-versions.md#records-that-every-replica-lacks).

**Cause.** A lost chunk is indistinguishable from a hole, so `ValidateHoles` refuses every hole of a marked file. A mirror's round
that searches the file for holes gets the same error, until the file is replaced.

**Test.** `RealHoleOfAFileThatLacksRecordsIsReadable` is the expected failure. `SparseFileNeverReadsAsZerosIfEveryReplicaIsDamaged` covers the refusal.
