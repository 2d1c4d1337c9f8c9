# move-restart: a move copied everything again under each new leader (fixed)

- **Found by:** a model-run review of moves, and then reproduced in the simulator.
- **Symptom:** after a change of the source shard's leader, a move took its full time again. It never ended if such changes were more
  frequent than that.
- **Cause:** the position of the copy, and the records that had changed behind it, were known only in the leader's memory.
- **Fix:** the leader logs its position, and every replica tracks the changed records ([the design](../../move-resumption.md)).
- **Test:** `InterruptedMoveTest.MoveContinuesItsCopyUnderANewLeader` and `VolumeExporterTest`.
