# An asynchronous read into a shared mapping deadlocked the mount

- **Found by:** an independent model-run test of the mount's calls. 0.3 has it too.
- **Symptom:** while another host wrote to the mapped file, the event loop blocked until `umount -f`.
- **Cause:** the kernel locks an asynchronous read's pages inside the `writev` of any reply. A drop held such a lock while it
  waited for a WRITE, which only the event loop answers.
- **Fix:** a read with unknown buffers waits until no drop runs in its process's mappings, and is then refused as before.
- **Cost:** that EINTR comes later.
- **Test:** `test_asynchronous_read_into_a_mapping_is_saved_or_refused`.
- **Open:** the wait misses the cases of bug-call5-3, a read that fails before it, and the kernel's own drops. Only the first has
  been reproduced: it is that test's expected failure, `fifo`. Replying from a worker thread would cover all of them, and is
  untried: the data must reach the kernel before a later drop begins, which relies on the event loop's order.
