# Whole files of programs that survived a signal were marked `writer-killed`

- **Found by:** an independent model-run test of the mount. The rules for handled signals had introduced it.
- **Symptom:** publishes failed for a file that was written with `O_SYNC`, that a mapping, a child or `ftruncate`
  completed after the signal, or whose mount restarted long after the signal.
- **Cause:** only FSYNC counted as a sync, and only the writer's own `write` as a continuation. A writer that had closed
  a duplicate descriptor stayed a suspect until the RELEASE, and a successor takes suspects for killed.
- **Fix:** an `O_DSYNC` write is synced. Any change by the same process, through the same handle or of a mapped page
  leaves the decision to the exit status. A suspect is dropped when it writes again, succeeds or survives for 5 s.
- **Cost:** a writer that gives up and exits with 0 leaves no mark if such a change follows its signal, even the
  write-back of a page that it dirtied earlier. KB16 lists that.
- **Test:** `test_synced_writes_and_later_changes_of_any_kind_leave_no_mark`,
  `test_takeover_leaves_no_mark_for_a_writer_that_has_survived_a_signal`.
