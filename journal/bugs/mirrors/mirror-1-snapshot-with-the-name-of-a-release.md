# A snapshot had the name under which a mirror keeps a release

- **Found by:** a model-run review of the mirror.
- **Symptom:** if the mirror had its own snapshot `release-CHANNEL-vVERSION`, the commands of `volume promote` published that one
  as the release. If the source had it, the mirror omitted it without a message.
- **Cause:** `promote` trusted the name, and the mirror gave it to the release.
- **Fix:** `promote` checks that the snapshot is the copy of that version, and otherwise prints the commands as comments. The
  source's snapshot is mirrored as `NAME-user-vVERSION`. Reserving the names was rejected, because `release-show-v2` is a natural one.
- **Second fix:** the check passed a channel's other volume until that was promoted too. Every mirror now lists its copies.
- **Third fix:** the check passed a promoted mirror whose last update was interrupted at the release's version, because that lists the
  snapshot of the promotion for this version. A mirror now reports the source's version of each snapshot name.
- **Test:** `test_recovery_commands_do_not_publish_a_snapshot_that_was_taken_of_the_mirror`,
  `test_snapshot_with_the_name_of_a_release_is_mirrored_too`, `test_snapshot_of_another_mirror_is_not_published_as_a_release`,
  `test_snapshot_of_a_mirror_whose_update_ended_at_the_release_is_not_published`.
