# Zeros that were read between the confirmation and the repair survived a remount

**Found by** an independent model-run test of the upgrade.

**Showed as** 40 to 73 of 100 wrong files on a host that had mounted right after `cluster upgrade`.

**Cause.** The mount took feature version 4 for the proof that its site's maps were verified.

**Fix.** That of bug-core3-4: the site itself says so, and `verified-cache` records that the cache has nothing from before.

**Test.** `test_mount_discards_a_cache_that_was_filled_before_the_site_was_known_to_be_verified`.
