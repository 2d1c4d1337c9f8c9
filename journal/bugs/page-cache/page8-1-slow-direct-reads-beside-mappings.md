# Beside a mapping of a live file, `O_DIRECT` reads were slow

- **Found by:** an independent model-run test of the last fix of bug-mount-1, which had caused it.
- **Symptom:** each asynchronous read of a process that kept running took 0.66 s if it mapped a live file. Any such mapping on the
  host made the `O_DIRECT` reads of other processes 160 times slower.
- **Cause:** the search for the buffer waited for the submitter to sleep, and each reply got a thread of its own.
- **Fix:** the search ends once the submitter has had 2 ms of CPU time, and is not repeated for 1 s. A thread without such mappings
  is not inspected again for 1 s, unless a mount of the host reads a page of a mapped file. The event loop itself replies to
  such a thread, and to a read whose buffer is private.
- **Cost:** for up to 1 s, a read into a mapping that `mprotect` has just made writable, or an `O_DIRECT` read of a thread that also
  submits asynchronous ones, is protected only by EINTR.
- **Measured** on a loaded machine, one run each, in cached 4 KiB `O_DIRECT` reads per second: 221 before and 22,773 after beside another
  process's mapping, 271 and 11,269 beside the process's own.
- **Test:** `test_polled_read_into_a_private_buffer_is_not_delayed_by_a_mapping`.
