# core7-1: changes that cannot finish took all repair slots

**Found by** an independent model-run test of the core.

**Showed as** repair that stopped for good with 2 of 4 or 5 failure domains down. A third store's failure then made 15 to 81 of
500 objects unreachable.

**Cause.** The duplication of a last copy ends only when another member returns, and counted against its target's 16 repair slots
until then.

**Fix.** A change with too few live previous members takes no slot. A store may so copy more than 16 groups at once during such
an outage.

**Test.** `Placement.EveryGroupRegainsRedundancyWhileTwoDomainsAreDown`. The model of that file now checks the limit whenever a
store receives a group, without the waiting changes.

**Follow-up.** With free slots, the empty coded groups were repaired before the stores had reported their new copies. The estimate of
a complete repair, a mean over all groups, then fell below its limit, and repair took the space for writes in one run of
`test_repair_during_an_outage_of_two_stores_leaves_space_for_writes`. It is now the largest estimate of any layout
(`Placement.RepairedLayoutDoesNotLowerTheEstimateOfRepairGrowth`), so repair can be held back although it would have fitted.
