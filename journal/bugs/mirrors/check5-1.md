# check5-1: a promotion after an interrupted update printed no usable publish

**Found by** an independent model-run test of the fix of [operator13-7](operator13-7.md), which had caused it.

**Showed as** only a comment for the channel, although the previous release was whole in the mirror.

**Cause.** An intermediate round saved the source's current release before its snapshot had arrived.

**Fix.** Such a round keeps the saved release of that channel, unless a newer one has arrived ([check6-3](check6-3.md)). It costs one more call.

**Test.** `test_interrupted_update_brings_back_no_grant_that_is_older_than_its_content`.
