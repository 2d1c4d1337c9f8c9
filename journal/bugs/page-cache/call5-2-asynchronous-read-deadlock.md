# An asynchronous read into a shared mapping deadlocked the mount

- **Found by:** an independent model-run test of the mount's calls. 0.3 has it too.
- **Symptom:** while another host wrote to the mapped file, the event loop blocked until `umount -f`.
- **Cause:** the kernel locks an asynchronous read's pages inside the `writev` of any reply. A drop held such a lock while it
  waited for a WRITE, which only the event loop answers.
- **Fix:** a worker writes the reply to an `O_DIRECT` read whose buffer may be in such a mapping, errors included. A later drop
  waits for the successful ones. The first fix only waited for the drops that the mount knew of, which missed bug-call5-3 and bug-client7-4.
- **Cost:** a copy and a new thread for each such reply. That thread keeps the device open, so if both the supervisor and the
  server are killed while it waits for a page, calls hang as in bug-connector-11 (by reading).
- **Test:** `test_asynchronous_read_into_a_mapping_is_saved_or_refused`.
