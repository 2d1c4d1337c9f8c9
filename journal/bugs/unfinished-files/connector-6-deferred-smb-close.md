# A regular SMB close marked a whole file

- **Found by:** an independent model-run test of the connectors.
- **Symptom:** a CLOSE behind a pending WRITE, followed by an ECHO, left `writer-killed`.
- **Cause:** smbd ran the deferred close as root, which the mount took for a cleanup.
- **Fix:** with the credentials of a cleanup, a stack that has `close_file_smb` without `close_file_free` is a CLOSE.
- **Cost:** cleanups now read the stack too.
- **Test:** `test_close_that_waits_for_a_write_finishes_the_file` in `tests/integration/test_samba.py`.
