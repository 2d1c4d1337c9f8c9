# Squashed root was refused what `nobody` may do

An independent model-run test of access control found it. It lacked the rights of an ACL entry for `nobody`, and could not
allocate in a read-only file that it had open (access-16).

**Cause.** The shard ignored ACLs for `nobody`, and checked the mode for an allocation.

**Fix.** From feature version 4 the shard evaluates the ACL for `nobody` (at first it checked only the mask: lock3-3). An
allocation is sent as a write is.

**Cost.** None.

**Test.** `tests/integration/test_grant_changes.py`.
