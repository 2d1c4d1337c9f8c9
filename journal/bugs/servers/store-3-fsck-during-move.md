# `fsck` missed lost objects during a move

- **Found by:** an independent model-run test of the stores.
- **Symptom:** It printed "No data is lost" while every object was lost.
- **Cause:** The shard that the volume had left referred to none of the suspects, so all counted as collected.
- **Fix:** After asking about the suspects, `fsck` verifies that the shard still has the volume, and otherwise reports
  the volume as not checked.
- **Cost:** One more request per round of confirmation.
- **Test:** `test_fsck_fails_if_a_volume_with_lost_objects_moves`
