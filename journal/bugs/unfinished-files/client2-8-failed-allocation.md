# A failed allocation or a killed creator released an empty file

- **Found by:** an independent model-run test of the clients.
- **Symptom:** a program truncated a texture, got EDQUOT from `posix_fallocate` and closed it. Another was killed
  inside `open(O_CREAT)`. Both files were released empty.
- **Cause:** as in `bugs/unfinished-files/history-3-interrupted-truncation.md`.
- **Fix:** the same. A refused allocation counts only if no write follows, because a program may reserve more than it
  needs.
- **Cost:** none beyond that fix.
- **Test:** `test_refused_allocation_marks_the_file_unless_data_follows` in
  `tests/integration/test_interrupted_writers.py`, and `test_killed_creators_leave_no_open_mark_and_no_unmarked_file` in
  `test_mount_failover.py`.
