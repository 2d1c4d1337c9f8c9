# A new owner got EPERM, and access used an old mode

It was a known issue, which an independent model-run test reproduced.

The kernel checks the owner before it sends any request, and the mount polled after a revocation. Every open file and directory
now has a lease or a watch on its permissions (bug-KB12), so a `chown` returns once the kernel has the owner. The mount model
accepts a late owner only while a host is stopped, restarted or on a slow link, and after a `chown` of 0.4 s or more. Cost: a
validation for an open whose permissions are not leased.

A lazily unmounted mount without CAP_SYS_PTRACE cannot reach an inode that only other users have open. It depends on the reply
to the check, which a concurrent write makes the kernel ignore. So this host's writes now pause from the LOOKUP until that reply
has been applied (`WritePauses`), for less than a second. A check without a LOOKUP has no such pause.

Tests: `test_new_owner_can_change_the_mode_through_an_earlier_descriptor` and
`test_access_uses_the_current_mode_on_a_detached_mount` in `test_mount_kernel_state.py`.
