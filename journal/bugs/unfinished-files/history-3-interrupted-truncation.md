# A failed open released an empty file

- **Found by:** an independent model-run check of recorded histories. The related calls and the killed creator were
  found by reading.
- **Symptom:** `open(O_TRUNC)` timed out or was killed while its truncation committed, and the next release had the
  empty file. So did a creation whose `open` failed.
- **Cause:** only `write` recorded a failure, and a failed `open` sends no FLUSH. The shard removed the mark of an
  abandoned creation.
- **Fix:** `OpenFile::RunChange` guards each whole handler of a write, copy, allocation and truncation. A truncation by
  path marks the file if its outcome is unknown. A creation that is released without a FLUSH, or abandoned, leaves
  `write-failed`. Unlinking that file was rejected: another host may have opened or locked it.
- **Cost:** the empty file of a killed creator blocks publishes until it is rewritten, removed or accepted.
- **Test:** `test_open_whose_truncation_times_out_does_not_release_an_empty_file` and
  `test_cancelled_change_marks_the_file_although_its_caller_closes_it` in
  `tests/integration/test_interrupted_writers.py`. `test_killed_creators_leave_no_open_mark_and_no_unmarked_file`
  replaces a test that expected the empty files to be published.
