# The file of a killed mapping writer was released

- **Found by:** an independent model-run test of releases.
- **Symptom:** a process closed its descriptor, wrote half of its mapping and was killed. The file had no mark if a
  worker thread had written, or after `msync`.
- **Cause:** the mount watched the faulting threads, which had ended. Without dirty pages the process waits for no
  request, and was reaped before the RELEASE arrived.
- **Fix:** the mount watches processes, and holds a pidfd for each writer without a descriptor (`UnclosedWriters`).
  Before Linux 6.15, pidfds have no exit status, so `ExitListener` reads it from the process connector. Marking every
  mapper that has vanished would also mark the files of programs that unmap and exit at once.
- **Open** before Linux 6.15 for a mount in a container, or before 6.6 one that root did not make: the connector
  refuses those. In the host's PID namespace, root's mount then learns of SIGKILL from `signal:signal_generate`. That does not show
  whether another signal has ended its receiver, and `signal:signal_deliver` reports SIGKILL also for the threads of a regular exit.
- **Cost:** one descriptor for each writing process. Before Linux 6.15, each failing process of the host wakes the mount.
- **Test:** `test_killed_mapper_is_noticed_after_its_writing_thread_has_ended` and
  `test_killed_mapper_without_dirty_pages_is_noticed` in `tests/integration/test_interrupted_writers.py`. The latter also
  runs under a mock of Linux 6.12's pidfds, not under that kernel.
- **Expected failure:** `test_terminated_mapper_is_noticed_without_pidfd_status_in_a_network_namespace`.
