# Beyond `--mapping-memory`, a read into a mapping failed with EINTR

Found by an independent model-run test of live mounts, with one process. A regression of the fix of mount-1.

Cause: Any drop of a file's pages refused every read into that file, and evictions follow each other without a pause.

Fix: Each drop has a range, which is compared with the file offsets of the buffers that the request has pinned.

Cost: An asynchronous read still gets EINTR. For others, see bug-mount-1.

Test: `test_read_into_a_mapping_succeeds_while_its_other_pages_are_evicted`.
