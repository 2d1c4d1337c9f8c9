# check6-3: with two releases since the last update, an interrupted update left no usable publish

**Found by** an independent model-run test of the fix of [check5-1](check5-1.md).

**Showed as** only comments for the channel after a promotion, although releases 1 and 2 were whole in the mirror. 0.5 printed release 1.

**Cause.** Once release 2 had replaced the saved release 1, a round saved the current release 3, which had not arrived.

**Fix.** Such a round saves the channel's newest activated release whose snapshot the mirror has, or else keeps the saved one.
The names of the snapshots cannot tell which that is, because a candidate has the same kind of name, so the round lists the source's channels.

**Cost.** One catalog call in each round before a current release. A mirror that reads the source with a client's grant cannot list the channels,
and the source does not list a retired release. In both cases the saved release is printed, as in 0.5, although a later one may have arrived.

**Test.** `test_interrupted_update_brings_back_no_grant_that_is_older_than_its_content[activated]`.
