# Pinned jobs stalled behind other lookups of `current`

- **Found by:** an independent model-run test of the releases.
- **Symptom:** Without a catalog, a cached read took several I/O timeouts.
- **Cause:** The kernel queues all walks through a name behind one LOOKUP, which waited for the catalog.
- **Fix:** After 250 ms, and at once while that lasts, the LOOKUP returns a symlink of its own, whose READLINK waits
  instead.
- **Cost:** After such a wait, `lstat` of `current` gives an upper bound as its size. At first it did not wait at
  all, which an existing test caught; its GETATTR now resolves too.
- **Test:** `test_pinned_job_reads_while_others_wait_for_catalog`,
  `test_walk_that_began_in_an_outage_reaches_current_release`.
