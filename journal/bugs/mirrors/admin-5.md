# admin-5: a promoted mirror charged a removed name's directory

**Found by** an independent model-run test.

**Showed as** `EDQUOT` in an empty directory, after the newer of a file's two names was removed.

**Cause, fix, cost and test.** Those of [admin-4](admin-4.md).
