# check7-1: `futimens` of a mappable file hung below a hung file system

It was found by an independent model-run test of the fix for [mapped-mtime](mapped-mtime.md). The mount point lay in a stopped mount, and the call never returned.

`WriteDirtyPages` walked to the mount point without a timeout. It now first tries that walk with a timeout of 5 s, and saves no page if that expires, or while a walk
that timed out is still blocked. A timeout around the whole call lost: `syncfs` may rightly take longer.

Cost: one `statx` on a worker for each such call. After a timeout, an earlier store can replace the explicit time, as in 0.5. A file system that begins to hang between the trial walk
and the end of `WriteDirtyPages` can still block that one call.

Test: `test_modification_time_is_set_below_a_stopped_mount`.
