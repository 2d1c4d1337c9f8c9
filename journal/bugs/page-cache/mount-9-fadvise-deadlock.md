# posix_fadvise could deadlock the mount

An independent model-run test of the mount found it with a write-only descriptor.

The event loop itself raised the size of a file that had no readable handle. Read-ahead needs no read access, so the notification
waited for a page whose READ only that loop could answer. The loop now sends it only before the first handle exists. Cost: a
worker thread for each growth of a write-only file that the kernel learns from a reply.

Test: `test_read_ahead_of_a_write_only_descriptor_does_not_block_the_mount` in `test_mount_kernel_state.py`.
