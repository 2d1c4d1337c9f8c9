# kernel-cache-start: a stopped mount and a starved caller left a directory's attributes stale

**Found by** reasoning about [the kernel's cache](../../kernel-cache.md).

**Cause.** The kernel starts the timeout of a reply only when its caller runs again. A running mount invalidated such attributes
when their lease ended, and a stopped one cannot. Other directories were protected by the name that leads to them, but a walk uses no
name to reach the directory at which it starts.

**Fix.** [Attributes get no timeout](../../kernel-cache.md#names-only). The same review found that a successor missed the timeout of a caller that was
starved across the restart. It now inherits its predecessor's timeouts.

**Tests.** `test_paused_mount_shows_no_attributes_through_a_descriptor`, and both tests of `tests/integration/check_starved_callers.py`. Their
real-time loop would starve other tests, so that file runs only by its path. All three failed before the fix.
