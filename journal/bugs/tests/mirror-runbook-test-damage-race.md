# The runbook test of a mirror with damaged files failed at random

- **Found by:** runs of the fault tests under load.
- **Symptom:** One of the three damaged files was readable in the mirror.
- **Cause:** The test restarted the stores, and damaged their segments without waiting for their replay. A store skips a
  damaged record in its replay and fetches the object from its peers, so an intact copy could arise behind the damage.
  The logs of a failed run show such a fetch 16 ms after the last store's start.
- **Fix:** The test damages the segments while the stores are stopped, and damages every occurrence in a segment. Its
  assertions are unchanged.
- **Test:** `test_mirror_resumes_after_damaged_files_are_repaired`
