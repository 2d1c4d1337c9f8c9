# A write that failed after a restart left no mark

- **Found by:** an independent model-run check of recorded histories.
- **Symptom:** the mount restarted in an outage, the next write failed, and the half-written file was released.
- **Cause:** the query for the privileges failed before the only code that recorded a failure.
- **Fix:** `OpenFile::RunChange` covers the whole handler. Only errors that programs answer with another call are
  exempt: EINTR, EINVAL of a copy, and EOPNOTSUPP of an allocation.
- **Cost:** none measured.
- **Test:** `test_write_that_fails_after_a_restart_of_the_mount_marks_the_file` in
  `tests/integration/test_interrupted_writers.py`.
