# kernel-cache-start: a stopped mount and a starved caller can leave a directory's attributes stale

**Found by** reasoning about [the kernel's cache](../../kernel-cache.md). It is open, and has not been reproduced.

**Cause.** The kernel starts the timeout of a reply only when its caller runs again. A running mount invalidates such attributes
when their lease ends, and a stopped one cannot. Other directories are protected by the name that leads to them, but a walk uses no
name to reach the directory at which it starts.

**Test.** None: a caller would have to lose its CPU between the reply and the kernel's use of it, until the lease has expired.
