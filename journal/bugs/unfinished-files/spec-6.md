# spec-6: a file that was closed just before an unmount stayed unfinished

- **Found by:** an independent model-run test, after `test_file_that_is_closed_just_before_its_mount_ends_is_finished[umount]` had failed once.
- **Cause:** The kernel sends RELEASE in the background, and the last unmount discards the requests that the mount has not read. A forced unmount ends the connection in the
  same way, so the mount kept the mark of every handle without a RELEASE.
- **Fix:** When the connection ends, the mount asks `ustat(2)` at once whether its superblock still exists. If not, no descriptor or mapping is left. It then closes each handle whose
  last event was a successful FLUSH, as a RELEASE would have. After `umount -f` with an open file the superblock remains, and so does the mark.
- **Options that lost:**

  | Option | Why |
  |---|---|
  | `FUSE_ABORT_ERROR` | It tells only of an abort through `/sys/fs/fuse`, not of `umount -f`. |
  | A search of `/proc` for descriptors | It takes so long that the failing writers of a forced unmount have exited. |
  | Waiting for the superblock's directory in `/sys` to vanish | Likewise. `ustat` needs no timeout, because it waits for a destruction in progress. |
  | Keeping the superblock alive through a detached clone of the mount while a file is open | It is exact, but needs root, and the serving process would drop the last reference to its own file system. |

- **What remains:** After `umount -f -l`, a file counts as finished if its last event was a FLUSH and all its holders have exited before the mount's next step. Where `ustat` is missing, as on
  arm64 or under a seccomp filter, the mark stays as before.
- **Cost:** One system call for each mount.
- **Test:** `test_close_that_a_stopped_mount_has_not_read_at_its_unmount`, whose cases `regular` and `lazy` failed without the fix.
