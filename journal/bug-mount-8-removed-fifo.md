# An open FIFO gave ESTALE after its removal

Found by an independent model-run test of mounts.

Cause: The kernel opens a FIFO without a request, so the volume reclaimed it.

Fix: The mount answers from the FIFO's last attributes. It has those of the 16,384 inodes used last, and none after a
restart.

Test: `test_open_fifo_outlives_its_inode`.

Expected failure: `test_open_fifo_outlives_its_inode_and_a_restart`.
