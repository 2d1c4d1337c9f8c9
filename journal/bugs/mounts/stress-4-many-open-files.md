# stress-4: above 16,384 open files, each call waits for seconds

**Found by** an independent model-run stress test.

**Showed as** a median `stat` of 6 to 17 s with 75,000 idle open files.

**Cause.** Each open inode polled its owner every second, found its entry evicted from a cache of 16,384, and queued an update that
evicted another.

**Fix.** `InodeWatcher` has replaced those polls.

**Test.** `test_mount_with_many_open_files_becomes_idle`, with 30,000 files. The original case, with 75,000, passes too.
