# A release mount ran out of descriptors

- **Found by:** an independent model-run stress test.
- **Symptom:** With a limit of 1,024, a job got ESTALE after 1,000 short processes.
- **Cause:** The cache of threads held 1,024 descriptors whatever the limit, and cached a failed search as "not
  pinned".
- **Fix:** The cache and the pins each take at most a quarter of the limit, and a failed search is not cached.
- **Cost:** Fewer concurrent jobs under a low limit.
- **Test:** `test_many_short_processes_do_not_exhaust_descriptors`.
