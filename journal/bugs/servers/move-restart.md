# move-restart: a move copies everything again under each new leader (open)

- **Found by:** a model-run review of moves, and then reproduced in the simulator.
- **Symptom:** after a change of the source shard's leader, a move takes its full time again. It never ends if such changes are more
  frequent than that. The volume serves meanwhile, but cannot be published until the move ends or is cancelled.
- **Cause:** the position of the copy, and the records that have changed behind it, are known only in the leader's memory.
- **Fix:** none has been attempted. Every replica would have to track those records, and the target to resume another leader's attempt.
- **Test:** `InterruptedMoveTest.MoveContinuesItsCopyUnderANewLeader`, an expected failure.
