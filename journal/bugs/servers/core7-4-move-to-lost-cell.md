# core7-4: a move to a lost cell blocked a healthy volume

**Found by** an independent model-run test of the core.

**Showed as** a `volume move` to a cell that was down. The volume could then not be published, moved or deleted.

**Cause.** Nothing checked the target, and a move retries without a limit.

**Fix.** The command first asks the target shard, and starts no move without an answer. For a target that is lost later,
`status` names the move, and a move to the volume's own shard cancels it from feature version 4 on. The source needs no answer for that
while the volume serves, because no attempt can then activate the target. The catalog keeps the cancelled move until the
target has deleted its partial copy.

Once the source has committed the cutover, the target may have served writes. The volume then waits for it, like any volume of that cell.

**Test.** `test_move_to_a_cell_that_is_down_is_refused`, `test_move_whose_target_is_lost_can_be_cancelled`,
`MoveCancellationTest.CancellationAtAnyStepLeavesTheVolumeOnOneShard`.

**Open.** `InterruptedMoveTest.MoveCanBeCancelledIfItsTargetIsLostDuringTheCutover` is the expected failure. No fix exists: the source cannot
tell a target that has failed from one that is cut off and accepts writes, so resuming the volume could lose those.
