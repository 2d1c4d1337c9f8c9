# gateway-rebalancing-tail: the sessions of a failed gateway took over 10 s to even out

**Found by** `SessionsOfAFailedGatewayEvenOutTheLoadOfTheOthers`, after an unrelated change had shifted the simulator's random numbers.

**Showed as** 12 of 32 sessions on the less busy gateway after 10 s. Of 30 seeds, 4 had fewer than 14 then.

**Cause.** Displaced sessions asked for advice often for only 5 s. Each move is random, so the rest took many seconds.

**Fix.** They do so for 10 s. The test is unchanged.

**Cost.** Up to 20 more requests for advice from each busy displaced session.
