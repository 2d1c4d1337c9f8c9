# With many processes, `sendfile` missed appends for seconds

Found by an independent model-run test of live mounts: 12 s for 100 files on an overloaded host with 2,700 threads.

Cause: Before each growth of a file that had been read to its end, the mount searched all of `/proc` for preempted readers.

Fix: All files that wait share one search, so a growth waits for at most two. Their duration still grows with the number of
processes, which is part of KB12.

Test: `test_files_that_grow_together_share_the_search_for_their_readers`.
