# Equal packet loss moves a session with a few seeds

**Found by** an independent model-run review of the tests.

**Showed as** failures of `PacketLossAtAllGatewaysMovesNoLeaderOrSession` with 2 of 80 other seeds. The report also names one
failure of `FailingPeerTest/4`, and local clusters that choose the same port; neither has been reproduced.

**Cause.** Not established. A client takes its gateway for slow and moves its session. Of the seeds from 2 to 135, only the last showed that.

**Fix.** None yet.

**Test.** Expected to fail: `SlowNodeTest.PacketLossAtAllGatewaysMovesNoSessionWithAnySeed`.
