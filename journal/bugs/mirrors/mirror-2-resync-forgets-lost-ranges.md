# mirror-2: a resync to an older snapshot left a lost range in the mirror

- **Found by:** a model-run review of the mirror, and then reproduced.
- **Symptom:** `rowan mirror --resync` succeeded, but a range of the mirror gave EIO for good, although the source could read it.
- **Cause:** the last common snapshot had been copied while that range was lost. The revert to it restored the range's placeholder
  extent, but the mirror had removed the range from `lost_ranges` at its recovery, and the source's difference did not contain it.
- **Fix:** a revert records each placeholder extent that it restores, as it does for files that lack their data.
- **Test:** `test_lost_range_is_recovered_with_its_holes_also_after_a_resync_to_an_older_snapshot`.
