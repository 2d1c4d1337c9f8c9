# An orphaned root job saw its files as absent

- **Found by:** an independent model-run test of the releases.
- **Symptom:** ENOENT in place of ESTALE once its release had retired.
- **Cause:** Its `current` is a plain symlink, and only the lookup of `current` checked the tag.
- **Fix:** The lookup of a missing release checks it too.
- **Cost:** None.
- **Test:** `test_orphaned_job_does_not_see_retired_files_as_absent`.
