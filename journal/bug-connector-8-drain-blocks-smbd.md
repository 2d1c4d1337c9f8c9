# Two programs of one SMB client failed every publish

- **Found by:** an independent model-run test of the connectors.
- **Symptom:** one program waited to create a file, and the CLOSE of the other was not read until the drain paused.
- **Cause:** smbd serves a connection on one thread.
- **Fix:** smbd opens with `O_NONBLOCK`, and answers EAGAIN by polling while it serves other requests. So its deferred
  creations, and its opens for writing during a drain, fail with EAGAIN for up to 45 s. Open: smbd has no such path for
  `unlink`, `rename` or `ftruncate`.
- **Cost:** one more request for each writable open of smbd while another file is unfinished. Such an open waits for
  the drain even if it only reads.
- **Test:** `test_smb_client_closes_a_file_while_its_other_open_waits` in `tests/integration/test_drain_waits.py`; the
  deletion is an expected failure there.
