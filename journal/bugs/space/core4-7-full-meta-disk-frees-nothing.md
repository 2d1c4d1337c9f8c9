# core4-7: a full meta disk never frees space again

**Found by** an independent model-run test of the core.

**Showed as** ENOSPC in an empty volume, on disks that its map had filled before its files were deleted.

**Cause.** Only a compaction returns the space of deleted records. Writes were refused only below 16 MiB, a few tombstones start no
compaction, and after ENOSPC RocksDB starts none without free space of twice its input.

**Fix.** Space is low below a fifth of the disk, at most 512 MiB, and is polled every 100 ms near that limit. The size of one compaction
follows the disk's. While space is low, each group compacts after deletions, whatever RocksDB estimates (`RequestedCompaction`), and deletes
the reserve if that fails.

The first attempt only lifted RocksDB's estimate during that compaction. After one failed flush, version 7.8 refused all writes for as long
as a later compaction's ENOSPC was recorded, so no deletion reached the store. Now that error is not recorded while space is low.
The second failed on a disk that had filled before this fix: after half of the files were deleted, the live part of level 0 did not fit. So after a
failure, single tables are first rewritten without the values that flushed deletions hide, and small tables of level 0 are merged.

**Cost.** The headroom takes no new files. A nearly full server rewrites tables for up to half of the time. Without headroom, the live
records of one table must still fit into the reserve, and each failed attempt fills the disk for a second.

**Test.** `test_deleting_half_of_the_files_frees_full_disks`, `test_deletions_free_disks_that_have_no_headroom`.
