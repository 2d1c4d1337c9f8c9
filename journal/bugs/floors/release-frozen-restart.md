# A killed server is not replaced while its state disk is frozen (open)

- **Found by:** an independent model-run test of the releases.
- **Symptom:** Reads of a release mount block from the death of its serving process until the disk thaws.
- **Cause, by reading:** A thread that writes to the frozen disk cannot exit, and keeps the descriptor table, whose end
  the supervisor waits for. A successor would also write its pid file and open its disk cache before it serves.
- **Attempt:** A supervisor that starts the successor once the first thread of the server has exited. Reads still blocked.
- **Fix:** None. Disk threads need a descriptor table of their own, and a successor must start without its disk.
  The descriptor table also has the state directory's lock, without which the dead process's last write could replace
  a newer release floor after the thaw.
- **Test:** `test_mount_restarts_while_its_state_disk_is_frozen`, expected to fail.
