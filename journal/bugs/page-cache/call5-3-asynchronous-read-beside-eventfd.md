# An asynchronous read into a shared mapping lost its bytes if its thread read an eventfd

- **Found by:** an independent model-run test of the mount's calls.
- **Symptom:** about 5% of the completed reads were missing after `msync`, while another host wrote to the mapped file.
- **Cause:** the mount took the buffer of whichever `read` the thread was in for that of the request.
- **Fix:** a call counts as the sender of an `O_DIRECT` read only if it reads the request's inode and range. After a timeout of the
  inspection, the buffer may be in any mapped file. The first fix excluded only descriptors without a path, and missed a named FIFO.
- **Cost:** more reads of `/proc`. After a drop, an `O_DIRECT` splice in a process that maps that file can get EINTR.
- **Test:** `test_asynchronous_read_into_a_mapping_is_saved_or_refused`.
- **Left:** the kernel's own drops, in bug-mount-1.
