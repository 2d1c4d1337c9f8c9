# Equal packet loss moves a session with a few seeds

**Found by** an independent model-run review of the tests.

**Showed as** failures of `PacketLossAtAllGatewaysMovesNoLeaderOrSession` with 2 of 80 other seeds. The report also names one
failure of `FailingPeerTest/4`, and local clusters that choose the same port; neither has been reproduced.

**Cause.** In the one traced run, `IsMuchSlower` took the client's gateway for slow twice in a row. About 1 seed in 100 does that.
The ports were random, and a stopped node's port is free, so a new cluster could take it.

**Fix.** Ports are taken in sequence from a counter that one user's commands share, so a port recurs only after 22,767 others.
The moves remain. Waiting for the pending retransmission before the second comparison did not help: 4 of 300 seeds moved a session.

**Test.** `PortReservationTest.LaterReservationsAvoidReleasedPorts`. Expected to fail: `SlowNodeTest.PacketLossAtAllGatewaysMovesNoSessionWithAnySeed`.

Two more tests hold only for their seed ([measurements](../../host-wake-ups.md)). `SlowLinkTest.FourReadersShareTheLinkWithoutStalls` at 2 Mbit/s has a read
of over 8 s for 3 of 260 seeds, and `GatewayOverflowTest.GatewaysTakeReadsOnlyWhileTheSiteQueues` gives 137 to 172 MB for a limit of 140. The first
now has an expected failure, for twice a read's share of the link. A search for a seed with over 8 s took 157 seeds and 34 s, too long for a test.
