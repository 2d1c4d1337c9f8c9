# Two hosts won one rename, for callers in another PID namespace

Found by earlier tests; an independent model-run test reproduced it.

Cause: The kernel ends a rename without a request if both lookups find one inode. The mount paired those lookups by thread
id.

First fix: Without a thread id, a lookup that found an inode within 2 s of its lookup under a name that was gone got ESTALE. That
failed if another such caller checked the directory between two refusals, because its requests equal those of the repeated call.

Fix: A live mount refuses callers without a thread id. That also ended client2-2, connector-9 and a part of KB16, and deleted
`HiddenWriters`, the pairing of such lookups, and `--allow-split-io`. The refusal is in the handlers that begin a call, because
RELEASE, FLUSH and the write-back of pages can have the id 0 too. GETATTR stays, so that a container runtime can bind the mount
point. A refused LOOKUP of a busy name gets ENOMEM, since any other error would detach it for the processes inside.

Tests: `test_mount_pid_namespace.py`.
