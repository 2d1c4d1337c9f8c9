# gateway-rebalancing-tail: the sessions of a failed gateway took over 10 s to even out

**Found by** `SessionsOfAFailedGatewayEvenOutTheLoadOfTheOthers`, after an unrelated change had shifted the simulator's random numbers.

**Showed as** 12 of 32 sessions on the less busy gateway after 10 s. Of 30 seeds, 2 had fewer than 14 then (the commit's message wrongly says 4).

**Cause.** Displaced sessions asked for advice often for only 5 s. Each move is random, so the rest took many seconds.

**Fix.** They do so for 10 s. The test is unchanged. All 30 seeds now reach 14 within 10 s, but one overshoots to 18 and then falls back to 13, so the test still depends on its seed.

**Cost.** Up to 20 more requests for advice from each busy displaced session.
