# A host kept what it had read from an unverified site if its polls failed

- **Found by:** a model-run review of the fix of core3-4.
- **Symptom:** a mount that began during a site's comparison, and whose first successful poll came after it, never discarded its caches.
- **Cause:** the answer had only the site's present state.
- **Fix:** it also says when the site last answered from unverified maps. A mount discards its caches if they are older.
- **Cost:** a mount may discard them once more when it first uses another site.
- **Limit:** a site forgets that time at a restart.
- **Test:** `HostDiscardsItsCachesIfAllItsPollsHaveFailedDuringTheComparison`.
- **Expected failure:** `HostDiscardsItsCachesIfItsSiteRestartsBeforeItsFirstSuccessfulPoll`.
