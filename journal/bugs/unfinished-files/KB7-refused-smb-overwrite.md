# A refused SMB overwrite had emptied a locked file

Found by earlier tests; an independent model-run test reproduced it, also on a local disk.

Cause: smbd truncates at the open, and tests locks only at a write.

Fix: The mount refuses smbd's truncation of bytes that another process has locked. The client sees STATUS_SHARING_VIOLATION,
because no errno leads to a lock conflict. Each `ftruncate` costs a read of /proc, and smbd's two queries.

Test: `test_lock_of_another_host_stops_reads_and_writes`.
