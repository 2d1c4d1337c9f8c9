# An orphaned job mixed releases

- **Found by:** an earlier model-run review; an independent model-run test reproduced it.
- **Symptom:** After both supervisors were killed, a job that had reset its soft limit, or had four pins, followed
  `current`.
- **Cause:** The tag was in the soft RLIMIT_LOCKS, which has room for three.
- **Fix:** It is in the hard limit, with three more slots in RLIMIT_RSS. A job without a free slot does not start.
  RLIMIT_RTTIME has a copy of the first three, for a job that runs `ulimit -x`.
- **Cost:** A job cannot raise these limits. Setting all of them, as `sudo` may, still removes the tag.
- **Test:** `test_orphaned_job_keeps_its_tag`, `test_job_that_cannot_be_tagged_does_not_start`.
- **Expected failure:** `test_orphaned_job_that_sets_its_hard_limits_keeps_its_tag`.
