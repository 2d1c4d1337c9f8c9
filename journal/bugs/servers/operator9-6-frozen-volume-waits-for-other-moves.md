# operator9-6: a volume stayed frozen while other moves waited for a lost cell

**Found by** an independent model-run test of the operator's tools.

**Showed as** EIO on a healthy shard, after the target of the volume's move was lost during the cutover and the source's leader restarted.

**Cause.** The new leader thaws the volume in the task of its move, and other moves kept the shard's only task (operator9-5).

**Fix.** That of operator9-5. The thaw precedes the wait for another volume's copy.

**Test.** `InterruptedMoveTest.NewLeaderThawsAVolumeWhileOtherMovesWaitForTheLostTarget`.
