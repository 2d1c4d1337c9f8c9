# A mount that 0.2 created emptied a running program

It was a known issue, which an independent model-run test reproduced. An `open` with `O_RDONLY | O_TRUNC` failed with ETXTBSY,
after the truncation.

**Cause.** Such a mount has `FUSE_CAP_ATOMIC_O_TRUNC` for good, and the kernel checks a read-only open after the reply.

**Fix.** The mount refuses that open with ETXTBSY if the file is executable or open on this host. Landlock also refuses after the reply. So for a caller with `no_new_privs`, the truncation
waits for the GETXATTR of `security.capability`, which `do_truncate` sends only if it is permitted.

**Open.** The kernel empties its own copy at the reply, so the truncation is not deferred if the file is already open on this host. Nor is it for a hidden
caller, or for an administrator who applies Landlock without `no_new_privs`. The upgrade's remount remains.

**Cost.** Until the remount, that read-only open also fails for such files that are not running. If a deferred truncation fails, the open succeeds, and
the file's descriptors give EIO.

**Test.** `tests/upgrade/check_mixed_releases.py`.
It needs `make test-upgrade PREVIOUS_RELEASE=375f99c`, which CI does not run.
`test_open_that_landlock_refuses_keeps_the_file_after_a_takeover` is an expected failure for an open file.

**Closed in 0.5** ([old versions](../../old-versions.md)). Such a mount is no longer taken over, and its code and tests are deleted.
