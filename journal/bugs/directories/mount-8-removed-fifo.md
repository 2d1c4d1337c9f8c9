# An open FIFO gave ESTALE after its removal

Found by an independent model-run test of mounts.

Cause: The kernel opens a FIFO without a request, so the volume reclaimed it.

Fix: The mount answers from the FIFO's last attributes. It has those of the 16,384 inodes used last. Otherwise, as after a restart, it reads the
kernel's copy through the caller's descriptor in `/proc`. Still open if it cannot inspect that caller.

Tests: `test_open_fifo_outlives_its_inode`, `test_open_fifo_outlives_its_inode_and_a_restart`.

Expected failure: `test_open_fifo_of_an_uninspectable_caller_outlives_its_inode_and_a_restart`.
