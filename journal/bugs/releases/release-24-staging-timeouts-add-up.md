# A publish waited for one staging timeout for each older release

- **Found by:** an independent model-run test of the releases.
- **Symptom:** Beside a wiped site, it took five times `site.staging_timeout`.
- **Cause:** Each timeout began when the job of its release did.
- **Fix:** It begins when the release enters the plan of the site.
- **Cost:** A wiped site leaves more payload to its backlog.
- **Test:** `test_publish_waits_for_one_staging_timeout_of_wiped_site`.
