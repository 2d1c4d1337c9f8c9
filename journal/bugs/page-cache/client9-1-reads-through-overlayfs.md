# A read through overlayfs got EINTR, or lost its bytes in a mapping

- **Found by:** an independent model-run test of the clients. The fix of page8-2 had caused the EINTR.
- **Symptom:** with the overlay's layer on a live volume, a plain `pread` into a private buffer failed with EINTR while a file that its
  process had mapped was written. One into a mapping of another mount lost its bytes, as in 0.3.
- **Cause:** the call's descriptor is not the mount's inode, so the read counted as asynchronous, with an unknown buffer.
- **Fix:** a descriptor also matches if its mount has the type `overlay` and its file has the inode's number.
- **Cost:** such a read also reads `mountinfo`, if its buffer is searched at all.
- **Limits,** by reading: the buffer stays unknown if `mountinfo` omits the overlay, as after a `chroot` below its root, or under another
  stacked file system. An overlay does not show its layer's device, so a thread's asynchronous read could be mistaken for its
  simultaneous read of the same range and inode number through an overlay of another file system.
- **Tests:** those with `through_an_overlay` in `test_mount_read_inspection.py`.
