# A signaled writer left no mark if it had closed a second handle

- **Found by:** an independent model-run test of the marks of killed writers.
- **Symptom:** a process appended through a second `open`, or reopened its file after a takeover. It later closed its first
  descriptor at SIGTERM and exited with 143, and the partial file could be released.
- **Cause:** a writer without a known handle moved to the first handle that it closed, and ended with that handle.
- **Fix:** it is copied to each writable handle that is open at that close. Keeping it for later handles too would mark a whole
  checkpoint that is opened after the signal.
- **Cost:** up to 4 entries per writer.
- **Test:** `test_writer_that_has_written_through_a_second_handle_marks_its_file`,
  `test_takeover_keeps_the_handles_of_writers_and_whether_they_have_synced`.
- **More than 4 writable handles:** copies would be quadratic for a shared log. One entry then stands for all handles up to the
  newest that is open. `test_checkpoint_that_is_opened_after_a_signal_leaves_no_mark_beside_many_handles` covers the later ones.
