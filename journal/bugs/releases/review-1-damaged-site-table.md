# review-1: one flipped bit at a site shortens a listing

**Found by** an independent model-run review of the handling of disk errors.

**Showed as** a release that listed 32,965 of 36,000 names, without an error.

**Cause.** As in [meta-A](../servers/meta-A-move-drops-records.md), with a checksum error in place of an uncached block.

**Fix.** The scan reports the damage, and the site stages its maps again. Sites also scrub their maps hourly (`MapVerifier`).

**Test.** `ManyTablesTest.ScanReportsDamageInTheFirstBlockOfEachTable`.
