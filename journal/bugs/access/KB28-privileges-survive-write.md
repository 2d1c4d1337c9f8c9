# A write kept privileges that another host had set

It was a known issue, which an independent model-run test reproduced. A capability or a setgid bit that was set after a file's
open survived a user's write.

**Cause.** The mount decided what to remove from the attributes that it had last seen.

**Fix.** From feature version 4 the shard removes `security.capability` in the commit of every write, allocation and copy. No
lease covers an answer that shows that xattr, because writes do not revoke leases on permissions. The setgid bit depends on the
caller's groups, so the mount now also looks at the mode in the change's result. A fresh query before each write would have cost a
round trip, and left a race. Removing capabilities at every truncation would have broken imports, which set the size last.

**Cost.** Reading an existing capability needs a validation. The write-back of a mapped store removes capabilities, unlike on
ext4. A root process without `CAP_FSETID` still keeps a setuid bit that its host has not seen.

**Test.** `tests/integration/test_write_privileges.py`.
