# A squashed root's refused call removed a file's capabilities

An independent model-run test of locks and permissions found it. On a file whose ACL let only another user write, a squashed
root's `truncate` or `chown` was refused but removed `security.capability`, and `removexattr` succeeded.

**Cause.** The fix of access-9 made the shard accept whatever an ACL's mask allows, and left the entries to the mount. The mount
evaluates none for the removal of capabilities, which the fix of access-8 allowed to every writer.

**Fix.** From feature version 4 the shard evaluates the entries for `nobody` in every access check, including those that deny
what the mode gives to others.

**Cost.** One lookup of the ACL for each access check of a squashed root.

**Test.** `test_squashed_root_removes_capabilities_only_if_the_acl_lets_nobody_write` in `tests/integration/test_grant_changes.py`.
