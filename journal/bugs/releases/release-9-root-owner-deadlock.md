# A change of a volume root's owner deadlocked the other mounts

Found by an independent model-run test of releases. After one `chown`, every call on the other hosts waited forever.

Cause: The thread that updates the kernel's permissions enters the mount point. The kernel asked for the root's ACL, and that
request waited for the same update.

Fix: That thread's GETXATTR waits for no update, as its GETATTR already did.

Test: `test_changing_owner_of_root_leaves_other_mounts_serving`.
