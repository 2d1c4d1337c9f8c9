# Sixteen failed reclaims of locks left a host's open files unfinished

- **Found by:** reading; a simulation test reproduced it.
- **Symptom:** After that many interrupted attempts to replace an expired session, `close` no longer finished the files that
  the session had written, so they blocked a publish.
- **Cause:** Each attempt's session joins a list of 16 that the next one continues, and the lowest id left it: the original's.
- **Fix:** The session that is being replaced stays in the list.
- **Cost:** None.
- **Test:** `WriterFinishesItsFileAfterManyFailedReclaimsOfLocks`.
