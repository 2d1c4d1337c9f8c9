# A new shard leader admitted a hold between two renames

- **Found by:** a reading of the fix of cut-1. No run of the real programs has shown it.
- **Symptom:** a release could lack a file that is saved by two renames.
- **Cause:** if the leader changed between a publish's drain and its hold, the new one had no record of the drain, and then
  ignored both the removals that it presumes and those that it had admitted.
- **Fix:** from feature version 3, which has drains, a hold waits for them without that record too.
- **Cost:** such a publish takes up to 1.5 s more.
- **Test:** `HoldWithoutADrainWaitsForPresumedAndRecordedRemovals`.
