# A fault during the reclaim of locks lost locks that nobody had taken

**Found by** an independent model-run check of recorded histories.

**Showed as** a host whose session had expired reported hundreds of locks as lost, if its gateway paused or its serving process
died while it reclaimed them.

**Cause.** A timeout counted as the loss of all remaining locks. A restarted process did not know the session that held those
already reclaimed.

**Fix.** The new session counts as expired until the reclaim is complete. The next attempt names it, the shard ends it (feature
version 4), and a lock is reclaimed from any session that the client continues. Ending every open session that a client names was
tried first; an existing test showed that this takes another session's marks, so both must continue a common one.

**Test.** `test_untaken_locks_survive_a_fault_during_their_reclaim`.

**Limit.** By reading, the first expired session leaves the list after 16 failed attempts, and its open files then stay `session-ended`.
