# kernel-cache-start: a stopped mount and a starved caller can leave a directory's attributes stale

**Found by** reasoning about [the kernel's cache](../../kernel-cache.md). It is open.

**Cause.** The kernel starts the timeout of a reply only when its caller runs again. A running mount invalidates such attributes
when their lease ends, and a stopped one cannot. Other directories are protected by the name that leads to them, but a walk uses no
name to reach the directory at which it starts.

**No fix** short of giving attributes no timeout, which is the default: a FUSE reply has only a relative timeout.

**Test.** `test_starved_caller_of_a_paused_mount_sees_a_change_of_its_directory` is an expected failure, and passes without `--kernel-cache`.
A real-time loop takes the caller's CPU from the reply until the lease has expired. That would starve other tests, so it runs only by its path,
`tests/integration/check_starved_callers.py`.
