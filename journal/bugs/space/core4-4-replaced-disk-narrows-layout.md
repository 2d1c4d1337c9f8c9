# A replaced disk made a shrunk cluster recode

**Found by** an independent model-run test of the core.

**Showed as** 4 stores going from 65% to 97% full after one of them started with an empty disk.

**Cause.** The refilling store lowered the mean fill for a moment, and the catalog closed the coded groups for good.

**Fix.** The fullest store decides whether a narrower layout has room.

**Cost.** A shrunk cluster with one much fuller store keeps its layout, and so has no spare domain.

**Test.** `test_replaced_disk_does_not_narrow_the_layout`.
