# A move held its volume while the target had no quorum

- **Found by:** an earlier review; an independent model-run test of the known issues reproduced it.
- **Symptom:** The target cell stopped during the cutover, and reads gave EIO although the source was healthy.
- **Cause:** The page with the last records also activated the target, so after a timeout the source could not tell who
  owned the volume.
- **Fix:** An empty page activates the target after all records are acknowledged. That first fix left a new leader of the
  source unable to tell whether the page had been sent. From feature version 4 the source first commits its decision, and
  until then any leader thaws the volume without the target. After that commit the volume belongs to the target, and
  depends on it as after any move.
- **Cost:** Two more commits in each cutover.
- **Test:** `test_volume_serves_if_the_target_of_its_move_fails_before_the_activation`,
  `VolumeServesAfterTheLossOfTheTargetAndOfTheSourceLeader`.
