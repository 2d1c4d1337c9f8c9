# spec-6: a file that was closed just before an unmount stayed unfinished

- **Found by:** an independent model-run test, after `test_file_that_is_closed_just_before_its_mount_ends_is_finished[umount]` had failed once.
- **Cause:** The kernel sends RELEASE in the background, and the last unmount discards the requests that the mount has not read. A forced unmount ends the connection in the
  same way, so the mount kept the mark of every handle without a RELEASE.
- **Fix:** While a file is open for writing, the mount holds its own superblock through a detached clone (`SuperblockHolder`). An unmount then succeeds as before, but the connection
  lasts until the RELEASE has been read. A forced unmount still ends it at once, and only a RELEASE finishes a file.
- **What failed:** My first fix asked `ustat(2)` at the end of the connection whether the superblock was gone, and then took a handle's last FLUSH for its close. I knew that a forced unmount looks the same once
  its writers have exited, and took that for a narrow race. An independent model-run test (check1-1) showed that it is the usual case: `umount -f` is for a mount that does not run. It published a partial file.
  `FUSE_ABORT_ERROR` does not help, because it reports only an abort through `/sys/fs/fuse`.
  The second fix walked to the mount point anew for each save, so a hung file system above it blocked all workers (check4-3, by another such test). Now one walk runs at a time:
  `test_stopped_mount_above_the_mount_point_blocks_at_most_one_thread`.
- **What remains:** The clone needs `CAP_SYS_ADMIN`, Linux 5.2, and a mount that was attached when the file was opened. Otherwise the file can still stay marked, which fails a publish and loses nothing.
- **Cost:** An `open_tree` on a worker thread for the first writable open after an idle 20 ms. A mount's processes can outlive its unmount by that time.
- **Tests:** `test_close_that_a_stopped_mount_has_not_read_at_its_unmount`, whose cases `regular` and `lazy` failed without the fix. Its case `detached` is the expected failure.
