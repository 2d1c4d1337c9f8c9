# restored-source: settings from before a restore of the source count as the newest

**Found by** reasoning about [the order of mirrored settings](../../mirrored-settings.md). It is open.

**Shows as** a grant that `volume promote` prints although the restored source does not have it.

**Cause.** Mirrors are ordered by the log index of the source's catalog, and a restored catalog repeats indexes. A mirror that was
last updated before the restore can have the higher one.

**Test.** `test_settings_from_before_a_restore_of_the_source_are_not_the_newest` is the expected failure.
