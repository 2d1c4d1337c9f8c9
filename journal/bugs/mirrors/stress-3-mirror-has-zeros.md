# stress-3: a mirror has zeros for file data

**Found by** an independent model-run test at large sizes.

**Showed as** zeros for half of a fragmented file in a mirror, after `rowan mirror` had succeeded.

**Cause and fix:** the scan of [meta-A](../servers/meta-A-move-drops-records.md), in `mirror_source.cc`. A mirror that was damaged so has
holes, which are consistent, so `fsck` cannot find them. The changelog says to create mirrors again.

**Test.** `ManyTablesTest.CachedScanIsCompleteOrFails`.
