# release3-2: a slow walk through `current` gets ENOENT

**Found by** an independent model-run test of the fixes of releases.

**Showed as** ENOENT for a file that every release had.

**Cause.** The fix of release-18 resolves a slow `current` without a node, and only that node turned a retired release into
ESTALE, which repeats the walk.

**Fix.** The mount remembers the last 16 releases that it has resolved so.

**Test.** `test_slow_walk_through_current_outlasts_its_release`.
