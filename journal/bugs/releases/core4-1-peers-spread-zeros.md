# A cache group wrote a damaged map's zeros into a new disk cache

**Found by** an independent model-run test of the first fix of core3-4.

**Showed as** up to 50 of 100 wrong files on hosts with `--share-cache` that had remounted after the repair.

**Cause.** The proofs of the peers' blocks stayed valid, because the site kept its signing key.

**Fix.** A site changes its key once its maps are verified, and a host asks for the key again when it discards its caches. In the
finder's script, 40 wrong files on each of three hosts became 0, without a remount.

**Test.** `DamagedMapTest.SiteChangesTheKeyOfItsProofsOnceItsMapsAreVerified`.
