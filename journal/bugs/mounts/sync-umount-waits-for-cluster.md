# Open: `umount` of a block mount waits for a `sync` that waits for the cluster

- **Found by:** a reading of the fix of KB4; a test reproduced it.
- **Symptom:** during an outage, a `--write-back` mount has unsaved writes of a file that no process has open any more. After any
  `sync` on that host, its `umount` blocks in `deactivate_super` until the outage or `--io-timeout` ends.
- **Cause:** `sync` holds the superblock's `s_umount` for reading during SYNCFS (`iterate_supers`), without a reference to the mount.
  So `umount` does not get EBUSY, and `deactivate_super` then needs that lock for writing.
- **No fix is possible** that keeps KB4's: only the reply to SYNCFS releases the lock, and `sync` ignores its error. An early reply
  would therefore report unsaved writes as saved. No code was tried.
- **Test:** `test_umount_does_not_wait_for_a_sync_in_an_outage` is expected to fail. It uses BLKFLSBUF, which takes the same lock,
  because a `sync` would wait for the mounts of other tests.
