# An `O_DIRECT` read of a snapshot into a shared mapping deadlocked the mount

- **Found by:** an independent model-run test of the clients.
- **Symptom:** while another host wrote to the mapped file, the event loop blocked until `umount -f`. The read's bytes could also be lost.
- **Cause:** a handle that uses the page cache sends even a synchronous `O_DIRECT` read as asynchronous requests, and only the
  reads of live files were checked.
- **Fix:** those of bug-call5-2 and bug-mount-1 apply to every direct READ, also on release mounts.
- **Test:** `test_direct_read_from_a_snapshot_into_a_mapping_is_saved`.
