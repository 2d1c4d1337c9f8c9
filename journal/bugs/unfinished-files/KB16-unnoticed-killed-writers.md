# Several kinds of killed writer left no mark

- **Found by:** known from reading; shown by an independent model-run test of the known issues.
- **Symptom:** a release had the partial file of a child that was killed before its first write, of a writer that
  handled SIGTERM, of a writer that the mount could not inspect, and of a crashed SMB application.
- **Cause:** the mount counted only processes that had written, and only a signal in their exit status, which needs the
  ptrace permission and a process id.
- **Fix:** see "Killed writers" in `docs/releases.md`.
  - The flag PF_SIGNALED needs no permission. Outside the PID namespace, the fatal signal is still pending during the
    exit, so the kernel follows the FLUSH with an INTERRUPT.
  - A handler that closes the file or exits with 0 leaves no trace in `/proc`. `SignalTracer` reads the tracepoint
    `signal:signal_deliver`, which also covers writers that the mount may not trace, and `SignaledWriters` decides.
  - What the holders of an empty file have done is in retained memory, so a restart keeps it.
  - An SMB file is marked if its client has extended it while it was empty, and its writes end short of that size at a
    multiple of 64 KiB, as those of an interrupted copy do. That was tested with a minimal client, not with Windows.
- **Rejected:** marking every failing exit or every hidden writer, because `grep > file` and all programs beside a
  container would block publishes. Marking the last file of any program that exits with 143 soon after its close,
  because that includes a checkpoint that the handler has saved. Marking every SMB file that is shorter than its
  announced size, because programs reserve space in the same way.
- **No fix is possible** for these, whose requests equal those of a program that has finished:
  - A crashed SMB application that has announced no size. The body of a CLOSE has a flag that asks for attributes, and
    a file id (MS-SMB2, 2.2.15). Samba's `smbd_smb2_request_process_close` reads only these, and always closes with
    `NORMAL_CLOSE`. In the original case `smbclient` uploads a pipe. Its `do_put` announces no size, `push_source` ends at
    `feof`, and `cli_close` follows, whether the pipe's writer has exited or was killed. So no byte that reaches the server differs. A connection that ends
    without a CLOSE is noticed. An allocation size does not reach the mount without Samba's `strict allocate`.
  - A writer outside the PID namespace that handles its signal or dumps core, or has only a mapping. Its requests and
    its tracepoint samples have the process id 0. A dequeued signal causes no INTERRUPT, and `fuse_vma_close` writes
    pages with background requests, for which the kernel sends none.
  - A writer that syncs or writes after its signal and then exits with 0, as one does that completes its file.
- **Open:** the tracepoint needs root, and tracefs mounted before Linux 5.2. `sigwait` and a signalfd need the host's PID namespace.
  A restart of the mount forgets the signals of writers that have not closed the file yet.
- **Cost:** some whole files are marked, such as the idle log of a service that SIGTERM has stopped; the entries of
  copy3-3 and copy3-4 list others. A hidden close of a changed file takes 10 ms more. A file that was open during a
  signal is finished up to 5 s later. A writable mount has four perf events, of 44 KiB together, for each CPU; with two, on a loaded host
  with 32 CPUs, four mount commands took 107 to 135 ms instead of 84 to 116 ms.
- **Test:** `tests/integration/test_signaled_writers.py`; the tests of killed children and hidden writers in
  `test_interrupted_writers.py`; `test_copy_that_ends_before_its_announced_size_stays_unfinished`.
- **Expected failures:** `test_file_of_a_crashed_application_is_not_released`,
  `test_killed_mapper_outside_the_pid_namespace_marks_its_file`, and the case SIGABRT of
  `test_killed_writer_outside_the_pid_namespace_marks_its_file`.

An SMB copy that crashes between setting the size and its first write sends CREATE, SET_INFO and CLOSE, exactly as a program that
reserves space does. Both stay unmarked: see the case `reserved` of `test_copy_that_ends_before_its_announced_size_stays_unfinished`.
