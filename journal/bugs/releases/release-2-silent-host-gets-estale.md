# A host that had been silent got ESTALE for the current release

- **Found by:** an independent model-run test of the releases.
- **Symptom:** After 60 s of silence, files that a release retired meanwhile had shared failed for good.
- **Cause:** As in release-1. Also, a release that was already retired was in no list, so its entry was never
  invalidated.
- **Fix:** The fallback of release-1; and a used release that is no longer active counts as retiring.
- **Cost:** None.
- **Test:** `test_host_that_was_silent_reads_held_release_and_drops_retired_one`.
