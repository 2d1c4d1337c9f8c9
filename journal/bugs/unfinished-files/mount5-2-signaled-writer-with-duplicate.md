# A writer that gave up after SIGTERM left no mark if it had closed a duplicate descriptor

- **Found by:** an independent model-run test of the mount.
- **Symptom:** a release had the half-written file of a shell script that writes with `>&3` and exits from its trap.
- **Cause:** `SignaledWriters` forgot a process at any FLUSH, although it still had the file open.
- **Fix:** it keeps an entry for each process and handle until that handle's RELEASE, or until the process has exited.
- **Cost:** the false marks of copy3-4 now apply to such writers too.
- **Test:** `test_writer_that_has_closed_a_duplicate_before_its_signal_marks_its_file`.
