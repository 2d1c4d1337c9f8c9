# stress-1: compaction deletes payload that snapshots need

**Found by** an independent model-run test at large sizes.

**Showed as** EIO in a snapshot after a restart and a purge, while `fsck` passed.

**Cause.** The truncated scan of [meta-A](../servers/meta-A-move-drops-records.md) left an incomplete list of a chunk's versions in the
cache. A relocation moved the reference that they share, but not the omitted versions. `fsck` started from the counts.

**Fix.** A cached scan is complete or fails, and a cache keeps nothing from one that has failed. `fsck` now recounts the
references from the extents, and names the files whose objects the map does not count (`VolumeChecker`).

**Tests.** `ManyTablesTest.CachedScanIsCompleteOrFails`, `MapCheckerTest.NamesTheFilesWhoseObjectsAreNotCounted`.
