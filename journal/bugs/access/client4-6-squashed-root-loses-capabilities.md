# A squashed root's refused call still removed capabilities

Found by an independent model-run test of live mounts. It also linked another user's writable setuid file as a squashed root.

Cause: The kernel takes root for privileged, and sends REMOVEXATTR before the SETATTR that is then refused. The shard's rule for
links checked only the access to the source.

Fix: If the caller's stack shows that a SETATTR follows, the mount removes the capabilities only once that is permitted.
From feature version 4, the rule for links also requires a regular file
without privilege bits, as `fs.protected_hardlinks` does.

Tests: `test_squashed_root_removes_capabilities_only_with_a_permitted_call` and
`test_squashed_root_cannot_link_another_users_privileged_file`.

Without the stack, the request equals that of `removexattr`. The mount defers it too, and answers EOPNOTSUPP, which `cap_inode_killpriv` ignores. So only a
real `removexattr` fails, which is the cost. Test: `test_refused_call_keeps_capabilities_on_a_mount_that_cannot_read_stacks`.
