# check10-1: a promotion recovered a release that had been rolled back

**Found by** an independent model-run test of the fix of [check6-3](check6-3.md), of which it was a regression.

**Showed as** the publish of the bad release among the recovery commands, after a rollback and an interrupted update.

**Cause.** A round saved the release with the highest snapshot version. A rollback has a higher number and a lower version.

**Fix.** A round follows the order of the source's list, from the saved release on.

**Cost.** If the source has retired the saved release, the round keeps it, as 0.5 did, because a listed one may be a held older one.

**Test.** `test_interrupted_update_brings_back_no_grant_that_is_older_than_its_content[rolled back]`.

**Still open** (check6-3). An independent model-run test confirmed that cost: with the default retention, a promotion recovered release 1 although the mirror had release 13, and also a retired release
that had been rolled back. A saved release with its number would give the order. It has no test yet.
