# tier-3: a site that kept running served cached bytes of the discarded history

**Found by** an independent model-run test.

**Showed as** other files' bytes in the new current release, at one site, while the status was healthy.

**Cause, fix and cost.** The site's block cache is keyed by object ids, which repeated: see [tier-2](tier-2.md).

**Test.** `RestoreTest.NoIdentifierNamesTwoContents`, with `kKeepsRunning`.
