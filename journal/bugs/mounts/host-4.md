# host-4: a takeover just after a locked file was reopened ended the mount

- **Found by:** an independent model-run test, in a random run with one SIGKILL of the serving process. [host-5](host-5.md) and [host-6](host-6.md) have the same cause.
- **How it showed:** The successor got SIGSEGV eleven times, and the mount point then gave ENOTCONN. A writer had closed a file while another process was unlocking it, and the
  file had been opened again within the last second.
- **Cause:** The `kOpenFile` record ended with the last `shared_ptr` to its `OpenFile`. `RepeatRefusedCloses` keeps one across a sleep of 1 s, so the closed file's record stood beside that
  of the reopened one. The successor took both, and the empty one replaced the other.
- **Fix:** `ForgetFileIfClosed` ends the record for good. A successor skips a record that has no handle, mark or pending unlock, because a predecessor of 0.5 still leaves such records.
- **Cost:** None.
- **Tests:** `RetainedRecordsTest` reads the memory as a successor would, every 0.5 ms of virtual time, while threads lock, write and close one file.
  `test_restart_just_after_a_locked_file_was_reopened_keeps_its_cache_lock` restarts a real mount at such an instant.
