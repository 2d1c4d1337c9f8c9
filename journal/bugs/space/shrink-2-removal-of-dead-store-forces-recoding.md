# shrink-2: removing a dead store forced a recoding that could not fit

**Found by** a reading of the fix of core4-3, and reproduced on real servers.

**Showed as** an accepted `node remove` that left too few failure domains for the layout, although the recoded data could not fit.

**Cause.** Only the drain of a running store checked the space.

**Fix.** The drain or removal of a store that is down makes the same check if it forces recoding.

**Cost.** Such a store can be removed only after another has been added, which is the runbook's order, or data has been deleted.

**Test.** `test_removal_of_a_dead_store_is_refused_if_the_recoded_data_cannot_fit`.
