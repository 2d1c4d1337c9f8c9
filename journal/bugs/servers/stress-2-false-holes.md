# stress-2: `SEEK_DATA` reports false holes

**Found by** an independent model-run test at large sizes.

**Showed as** an `export` with zeros for half of a fragmented file, after a restart of the meta servers.

**Cause and fix:** the scan of [meta-A](meta-A-move-drops-records.md), under `FindDataQuery`. Nothing can repair a copy that was
made before: it has to be made again.

**Test.** `ManyTablesTest.CachedScanIsCompleteOrFails`.
