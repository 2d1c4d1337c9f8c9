# threads-1: reads hung while a mount could start no thread

**Found by** a run of the whole test suite, in which another test had mapped a live file.

**Showed as** reads that never returned, in a mount at its limit on tasks.

**Cause.** Since the fix of call5-2, workers inspect and answer reads while any mount of the host has a writable mapping.

**Fix.** A mount that cannot start a thread skips the inspection and answers on its event loop, so mount-1 and call5-2 apply to it
meanwhile. Each inspected or deferred read costs one more thread.

**Test.** `test_mount_replies_without_new_threads`, which now maps a file itself.
