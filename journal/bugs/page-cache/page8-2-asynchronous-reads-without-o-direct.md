# page8-2, page8-3, page8-4: asynchronous reads without `O_DIRECT`

- **Found by:** an independent model-run test of the last fixes of bug-mount-1 and bug-call5-2, which had caused the latter two.
- **Symptoms:** such a read into a mapping deadlocked the mount beside `mmap` (page8-2), or lost its bytes if its thread waited
  for an eventfd (page8-3). One of a thread that kept running took 5 s (page8-4).
- **Cause:** the mount took a read without `O_DIRECT` for a synchronous one, as Linux 6.12 has it. On 7.3 it need not be.
- **Fix:** any read counts as asynchronous unless its thread is in a read of that inode and range.
- **Cost:** a read through overlayfs got EINTR after a drop, until the fix of client9-1. A worker also writes the empty and the
  failed replies to a thread that may have such a mapping.
- **Left,** by reading: without `O_DIRECT`, the deadlock for a caller outside the mount's PID namespace, and the loss for a
  submitter that is in a splice by then. Both are part of mount-1.
- **Tests:** the cases without `O_DIRECT` in `test_mount_asynchronous_reads.py`.
