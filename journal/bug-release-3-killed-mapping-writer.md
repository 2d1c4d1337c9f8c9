# The file of a killed mapping writer was released

- **Found by:** an independent model-run test of releases.
- **Symptom:** a process closed its descriptor, wrote half of its mapping and was killed. The file had no mark if a
  worker thread had written, or after `msync`.
- **Cause:** the mount watched the faulting threads, which had ended. Without dirty pages the process waits for no
  request, and was reaped before the RELEASE arrived.
- **Fix:** the mount watches processes, and holds a pidfd for each writer without a descriptor (`UnclosedWriters`).
  Open before Linux 6.15, whose pidfds have no exit status: marking every mapper that has vanished would also mark the
  files of programs that unmap and exit at once.
- **Cost:** one descriptor for each writing process.
- **Test:** `test_killed_mapper_is_noticed_after_its_writing_thread_has_ended` and
  `test_killed_mapper_without_dirty_pages_is_noticed` in `tests/integration/test_interrupted_writers.py`.
