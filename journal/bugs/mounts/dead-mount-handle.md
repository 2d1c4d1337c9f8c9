# dead-mount-handle: a mount that has ended calls a valid handle stale (open)

- **Found by:** the [independent history](../../independent-history.md), once, when a mount's server and supervisor were killed together.
- **Cause:** The kernel sends a LOOKUP for a handle whose inode it has not cached. On a closed connection that fails, and `exportfs_decode_fh` turns every
  error but ENOMEM into ESTALE. No process is left to answer ENOMEM, as a running mount does in an outage.
- **Effect:** `rowan-failover` notices the end at its next probe, within 2 s. Until then its NFS server can report ESTALE; no client of the history got one.
- **Possible fix:** Stopping the server as soon as the connection closes would shorten that time, but not end it.
- **Test:** The expected failure is `test_killed_mount_does_not_make_a_handle_stale`.
