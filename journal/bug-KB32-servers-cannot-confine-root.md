# Only the mount confines a squashed root to `nobody` (open)

It was a known issue, from reading the design. On a mount that began before the grant, root reads other users' files.

**Cause.** A host states its callers' ids, and its root can become any user, so no server can tell them apart.

**Fix.** None is possible on the servers without credentials for each user. Repeating the mount command now applies the grant.

**Cost.** None.

**Test.** `tests/integration/test_grant_changes.py`, as an expected failure.
