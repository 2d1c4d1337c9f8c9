# export-11: a partial release during a revert had link counts of -1

- **Found by:** an independent model-run test.
- **Symptom:** After a full publish in the same revert, `--only` made a map that no site could stage, and blocked the channel.
- **Cause:** During a revert all snapshots have one version. The planner told its base from its source by the version, and counted both for the base.
- **Fix:** It passes the side. Refusing a volume that is being reverted was not needed: its snapshot is a state that hosts have seen. The checks of
  branch-8 apply too.
- **Cost:** None.
- **Test:** `CloneModelTest.EveryViewEqualsItsModel`, which now publishes during reverts.
