# An orphaned job mixed releases

- **Found by:** an earlier model-run review; an independent model-run test reproduced it.
- **Symptom:** After both supervisors were killed, a job that had reset its soft limit, or had four pins, followed
  `current`.
- **Cause:** The tag was in the soft RLIMIT_LOCKS, which has room for three.
- **Fix:** It is in the hard limit, with three more slots in RLIMIT_RSS. A job without a free slot does not start.
  RLIMIT_RTTIME has a copy of the first three, for a job that runs `ulimit -x`. The timer slack has 13 bits of the first,
  for a job that sets or resets all limits, as `sudo` may.
- **Cost:** A job cannot raise these limits. Its timer slack is up to 17 us longer. Once a mount has had a pin, each
  lookup of `current` by an unpinned process reads a file of `/proc`.
- **Later fix:** a job that gets no namespace has a [seccomp filter](../../pinned-namespaces.md#who-belongs-to-a-job) that keeps its tag.
  Unless it is root's, it then cannot use `sudo`. `test_orphaned_job_without_a_namespace_cannot_overwrite_its_tag` shows it.
- **Open:** with `--no-namespace`, a job can overwrite each attribute that its descendants inherit. Only a mount that root has made can read the timer slack.
- **Rejected at first:** a cgroup for each job. It needs delegation, so most unprivileged jobs and all in containers would be refused, and a
  JVM would read its memory limit from that child cgroup. A user namespace or a seccomp filter makes the tag permanent, but
  disables `sudo`, `fusermount3` and `newuidmap` in the job. A privileged job already has a mount namespace with a fixed `current`.
- **Test:** `test_orphaned_job_keeps_its_tag`, `test_job_that_cannot_be_tagged_does_not_start`.
- **Expected failure:** `test_orphaned_job_that_sets_its_hard_limits_and_timer_slack_keeps_its_tag`, which passes `--no-namespace`.
