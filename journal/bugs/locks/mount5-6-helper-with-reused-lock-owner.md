# Outside the mount's PID namespace, a killed helper marked a whole log

- **Found by:** an independent model-run test of the mount. The fix of operator4-4 had introduced it.
- **Symptom:** `{ /bin/echo header; sleep 5 & kill $!; wait; /bin/echo rest; } > log` left `writer-killed`.
- **Cause:** a lock owner is a hash of a kernel address that the next fork reuses, so the helper passed for the writer.
- **Fix:** the death of a lock owner that has closed the file since its last write is refuted by a later write to the
  file. A regular close does not refute it, because the next command of a killed writer's shell sends one.
- **Test:** `test_killed_helper_with_the_lock_owner_of_an_earlier_writer_leaves_no_mark`.
- **No fix is possible** for the rest: the helper and a killed writer that has closed a duplicate descriptor both send
  WRITE, FLUSH and an interrupted FLUSH, with one lock owner and the process id 0. In Linux 6.12's source,
  `fuse_lock_owner_id` encrypts only the address of the descriptor table, with a key that is fixed for the mount, and
  `fuse_flush` sends nothing else that names the caller. So the helper still marks a file
  without a later write, and the writer no longer marks one that has a later write.
- **Expected failures:** `test_helper_with_the_lock_owner_of_the_last_writer_leaves_no_mark`,
  `test_hidden_writer_that_has_closed_a_duplicate_marks_a_file_that_another_continues`.
