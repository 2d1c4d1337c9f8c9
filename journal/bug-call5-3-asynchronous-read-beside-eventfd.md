# An asynchronous read into a shared mapping lost its bytes if its thread read an eventfd

- **Found by:** an independent model-run test of the mount's calls.
- **Symptom:** about 5% of the completed reads were missing after `msync`, while another host wrote to the mapped file.
- **Cause:** the mount took the buffer of whichever `read` the thread was in for that of the request.
- **Fix:** a `read` of an eventfd, a pipe, a socket or another descriptor without a path tells nothing about the request.
- **Cost:** two more reads of `/proc` for a reader with a shared writable mapping, after a drop.
- **Test:** `test_asynchronous_read_into_a_mapping_is_saved_or_refused`.
- **Open:** a thread in a `splice`, or in a `read` of a descriptor with a path, and an inspection that times out. Comparing that
  descriptor's inode with the request's is untried. Expected failure: that test's case `fifo`.
