# A cut link to a shard's leader emptied a store

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** Compaction moved all data off that store, and overwrites failed with ENOSPC at 79% fill.
- **Cause:** The leader rated the target of a rewrite by its own links, although a store makes the puts.
- **Fix:** For a store that the catalog has reported, the leader's own suspicion only keeps it from executing the
  rewrite.
- **Cost:** Rewrites fail for up to 3 s after a store has died, and are repeated.
- **Test:** `StoreThatTheLeaderCannotReachKeepsItsShare`
