# A mount that 0.2 created emptied a running program

It was a known issue, which an independent model-run test reproduced. An `open` with `O_RDONLY | O_TRUNC` failed with ETXTBSY,
after the truncation.

**Cause.** Such a mount has `FUSE_CAP_ATOMIC_O_TRUNC` for good, and the kernel checks a read-only open after the reply.

**Fix.** The mount refuses that open with ETXTBSY if the file is executable or open on this host. The truncation cannot be
deferred: the kernel empties its copy at the reply. A refusal by Landlock, which the mount cannot see, still comes too late, so
the upgrade's remount remains.

**Cost.** Until the remount, that open also fails for such files that are not running.

**Test.** `tests/upgrade/check_mixed_releases.py`.
It needs `make test-upgrade PREVIOUS_RELEASE=375f99c`, which CI does not run.
`test_open_that_landlock_refuses_keeps_the_file_after_a_takeover` is the expected failure.
