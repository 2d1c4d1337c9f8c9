# tier-5: a late site never staged a release whose number it had seen before a restore

**Found by** an independent model-run test.

**Showed as** `ESTALE` for `current` at that site, which reported the release as staged.

**Cause, fix, cost and test.** Those of [design-1](design-1.md).
