# tier-4: a site that returned late served discarded bytes from its disk

**Found by** an independent model-run test.

**Showed as** wrong bytes in 5 to 7 of 480 files of the new release, for good.

**Cause, fix and cost.** The site took its object with the same id as staged: see [tier-2](tier-2.md). A site that 0.5 has left in this state cannot notice it, because the checksums
are valid for that id. Its data directory must be emptied.

**Test.** `RestoreTest.NoIdentifierNamesTwoContents`, with `kReturnsLate`.
