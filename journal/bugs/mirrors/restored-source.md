# restored-source: settings from before a restore of the source counted as the newest

**Found by** reasoning about [the order of mirrored settings](../../mirrored-settings.md).

**Showed as** a grant that `volume promote` printed although the restored source did not have it.

**Cause.** Mirrors were ordered by the log index of the source's catalog, and a restored catalog repeats indexes.

**Fix.** The settings also carry the time of the catalog's leader. The index is overruled if both that clock and the mirror process's contradict it.
If the two clocks disagree, the order is unknown, and the commands on which the mirrors differ are printed as comments. That covers a restore together with a wrong clock,
and costs those comments after one wrong clock alone. Two clocks that are both wrong in the same direction look exactly like a restore, and still give the wrong order.

**Rejected, by reasoning.** A restored catalog cannot know that it was restored, so it cannot start a new epoch, and its terms repeat too. Omitting every
grant on which the two orders disagree is safe, but would also omit the new grants of each restored source.

**Tests.** `test_settings_from_before_a_restore_of_the_source_are_not_the_newest`, `SettingsAreOrderedDespiteARestoreOrOneWrongClock`, `SettingsAfterARestoreMayBeNewerDespiteOneWrongClock`.
