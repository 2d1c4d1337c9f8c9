# Two programs of one SMB client failed every publish

- **Found by:** an independent model-run test of the connectors.
- **Symptom:** one program waited to create a file, and the CLOSE of the other was not read until the drain paused.
- **Cause:** smbd serves a connection on one thread.
- **Fix:** smbd opens with `O_NONBLOCK`, and answers EAGAIN by polling while it serves other requests. So its deferred
  creations, and its opens for writing during a drain, fail with EAGAIN for up to 45 s. smbd has no such path for
  `unlink`, `rename` or `ftruncate`. So these bypass the drain while that smbd has a changed file open, for which the drain
  must wait anyway. The bypass needs feature version 4. A client without such a file still stalls, which delays no publish.
- **Cost:** one more request for each writable open of smbd while another file is unfinished. Such an open waits for
  the drain even if it only reads.
- **Test:** `test_smb_client_closes_a_file_while_its_other_open_waits` in `tests/integration/test_drain_waits.py`, and
  `test_smb_client_closes_a_file_after_its_change_of_another`. That one allows 15 s for its commits, for a loaded machine; a deferred
  call would take about 20 s.
