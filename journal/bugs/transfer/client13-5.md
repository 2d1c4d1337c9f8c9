# client13-5: a user's export failed at a hard link into a directory of mode 0444

**Found by** an independent model-run test.

**Showed as** "cannot create the hard link: Permission denied".

**Cause.** A link is made by the path of the first copy, whose directory already had its final mode.

**Fix.** Once a copy has met a hard link, such directories keep their owner's search permission until its end.

**Cost.** One more walk to each of them.

**Test.** `test_unprivileged_export_links_into_directories_that_their_owner_cannot_search`.

**Not fixed.** By the code, a first copy whose path exceeds `PATH_MAX` cannot be linked either.
