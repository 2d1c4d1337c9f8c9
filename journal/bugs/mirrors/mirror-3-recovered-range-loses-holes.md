# mirror-3: the recovery of a lost range filled its holes

- **Found by:** a model-run review of the mirror, and then reproduced.
- **Symptom:** a mirror had zeros where its source had punched a hole into a range that had been lost, and used more space. The bytes were equal.
- **Cause:** `RecoverRange` wrote all that a read of the range returned.
- **Fix:** the round then asks the source for the range's data blocks, and punches the rest.
- **Cost:** one query for each recovered range, and one commit if it has holes.
- **Test:** `test_lost_range_is_recovered_with_its_holes_also_after_a_resync_to_an_older_snapshot`.
