# The loser of a deferred rename got ESTALE

- **Found by:** an independent model-run test of the fixes of drains.
- **Symptom:** when six hosts claimed jobs by one rename during a drain, 4% of the losers got ESTALE instead of ENOENT.
- **Cause:** the deferral had used up the kernel's one repetition, which the check for a race of renames needs too.
- **Fix:** in a repeated call, that check reports the target as absent. The kernel then sends the RENAME, and the volume
  decides. Doing so in every call was rejected: the lookups that are compared may be of different calls.
- **Cost:** none known. Other causes of ESTALE in a deferred call still reach the program.
- **Test:** `test_losers_of_a_deferred_rename_get_enoent` in `tests/integration/test_drain_waits.py`.
