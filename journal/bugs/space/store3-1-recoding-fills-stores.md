# store3-1: recoding after a shrink fills the stores

**Found by** an independent model-run test of the fixes of placement and space.

**Showed as** ENOSPC for overwrites at 72% full, also after a mere upgrade of a cluster that had shrunk.

**Cause.** The fix of store-7 narrowed the layout whether or not the data fitted.

**Fix.** A layout that still has enough failure domains is closed only if the narrower one would fill at most 75%, by the reports
of all active stores. Otherwise no domain is spare until there is room.

**Test.** `test_overwrites_work_after_a_shrink_that_leaves_no_room_for_copies`.
