# spec-3: a pinned job read the file beneath a mount in its release

**Found by** an independent model-run test.

**Showed as** other bytes in the job than on its host, where an override covered a directory of the release.

**Cause.** The job's namespace bound `releases` without `MS_REC`.

**Fix.** The bind mount is recursive.

**Cost.** None.

**Test.** `test_job_sees_a_mount_below_its_release`.
