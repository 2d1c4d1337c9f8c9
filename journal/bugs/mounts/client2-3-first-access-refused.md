# A user's first access to mount --all failed with EACCES

Found by an independent model-run test of the clients.

Cause: The first listing invalidated the root's attributes, so the kernel discarded the reply with its mode.

Fix: Until a request proves that the kernel has the mode, the root's attributes have no timeout and need no invalidation.

Test: `test_first_access_to_volume_list_by_other_user_succeeds`.
