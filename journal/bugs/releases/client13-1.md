# client13-1: an opened release gave EIO on a site that had it

**Found by** an independent model-run test.

**Showed as** EIO for a file of release 1 on a host whose only reachable site had missed release 2, once any process had looked the
same file up there.

**Cause.** Both releases share the file's node, which was read through the newest. Only `kStale` made the mount try another, and a late
site answers `kUnavailable`.

**Fix.** A reader records when a site has refused its view. For 60 s the node's other trees rank higher, and a request in progress
moves to one.

**Cost.** A timer for each request about a file that the kernel has in two releases. The refusal is recognized by its text, as sites of
0.5 have no cause for it.

**Test.** `test_open_release_stays_readable_on_a_site_that_lacks_a_newer_one_with_the_same_file`.

**Wrong at first.** The first fix knew only "has not staged". A site that has not even heard of the release says that it cannot reach
the catalog. **Rejected.** Moving after any failed attempt would cancel reads on a slow link again and again.
