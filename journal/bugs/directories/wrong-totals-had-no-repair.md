# Wrong directory totals had no repair

**Found by** reading: `fsck` reported them, and only a copy of the volume got new ones. No run has produced wrong totals.

**Fix.** `fsck --repair-totals` makes the shard delete the accounts in steps, and then count as for a new clone. Allowances lose their account first, because
one would create it again. It is a flag because changes below a quota wait for the count. Buffered writes do not: they would be lost after `--io-timeout`.
So they, and a transaction's commit, can exceed a directory's quota meanwhile. It is refused during a tree job, which finds subdirectories by the accounts.

**Tests.** `WrongTotalsAreCountedAgainWhileTheVolumeChanges`, the two `Recount` tests of `DirectoryQuotaTest`, and `CheckRepairsLostDirectoryTotals`.
