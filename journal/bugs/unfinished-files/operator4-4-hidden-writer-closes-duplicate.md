# A killed hidden writer left no mark if it had closed a duplicate descriptor

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** with the mount in a PID namespace, a release had the half-written file of a killed shell script.
- **Cause:** `HiddenWriters` forgot a writer at its first FLUSH, and bash closes a duplicate after each redirected builtin.
- **Fix:** a lock owner stays a writer until the file is truncated to zero or loses its last writable handle.
- **Cost:** a killed helper marks the file if the kernel has given it the lock owner of a writer that has exited.
  The fix of mount5-6 narrows that.
- **Test:** `test_killed_writer_outside_the_pid_namespace_that_has_closed_a_duplicate_marks_its_file`.
