# A host kept what it had read from an unverified site if its polls failed

- **Found by:** a model-run review of the fix of core3-4.
- **Symptom:** a mount that began during a site's comparison, and whose first successful poll came after it, never discarded its caches.
- **Cause:** the answer had only the site's present state.
- **Fix:** it also says when the site last answered from unverified maps. A mount discards its caches if they are older.
- **Cost:** a mount may discard them once more when it first uses another site.
- **Second fix:** a site forgot that time at a restart. It now stores it with the result of the comparison, and takes the time of its
  start if it has staged releases without such a result.
- **Test:** `HostDiscardsItsCachesIfAllItsPollsHaveFailedDuringTheComparison`, `HostDiscardsItsCachesIfItsSiteRestartsWithVerifiedMaps`,
  `HostDiscardsItsCachesIfItsSiteRestartsBeforeItsFirstSuccessfulPoll`.
