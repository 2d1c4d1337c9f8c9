# Buffered writes were lost when their session expired

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With `--write-back --io-timeout 0`, `close` gave EIO after a long outage, although no other host had
  touched the file.
- **Cause:** An attempt had timed out, so the expiry left its outcome unknown, and such a mutation is not repeated.
- **Fix:** A buffered change is repeated in the new session. From feature version 4 the shard answers a known epoch and
  index with success, unless a queued change has failed, whose error was in the lost result.
- **Cost:** None.
- **Test:** `test_buffered_write_is_saved_after_its_session_has_expired`,
  `RepetitionInANewSessionAppliesOnceAndReportsALostQueuedChange`.
