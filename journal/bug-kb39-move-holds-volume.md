# A move held its volume while the target had no quorum

- **Found by:** an earlier review; an independent model-run test of the known issues reproduced it.
- **Symptom:** The target cell stopped during the cutover, and reads gave EIO although the source was healthy.
- **Cause:** The page with the last records also activated the target, so after a timeout the source could not tell who
  owned the volume.
- **Fix:** An empty page activates the target after all records are acknowledged. After any earlier failure the source
  serves again. A target that fails between those two pages, or after them, still holds the volume until it returns, as
  does one that is down when the frozen source changes its leader.
- **Cost:** One more commit in each cutover.
- **Test:** `test_volume_serves_if_the_target_of_its_move_fails_before_the_activation`
- **Expected failure:** `test_volume_serves_if_its_move_loses_the_target_and_the_source_leader`, which is a race. A
  failure between the two pages has no test.
