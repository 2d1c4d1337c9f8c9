# The audit trail named a removed hard link

It was a known issue, which an independent model-run test reproduced. A truncation was recorded under a path that belonged to
another file.

**Cause.** An inode knew only its latest link, which was not checked.

**Fix.** From feature version 4 a file also records up to 8 earlier links, and a record uses the latest that still leads to it. If
none does, it names the inode. A search of the volume would be unbounded.

**Cost.** Up to 8 names in the inode of a file with hard links.

**Test.** `tests/integration/test_access_records.py`.
