# review-8 and review-9: no node restarts on a full disk

**Found by** an independent model-run review of the handling of disk errors.

**Showed as** nodes that exited at their start, on a file system without free blocks or inodes.

**Cause.** The pid file was written before the reserve could be deleted, and the reserve had one inode, while opening RocksDB
takes several.

**Fix.** `serve` goes on with an empty pid file, whose lock still names the process, or without one. The reserve has 64 empty
files, and a file system with fewer than 192 free inodes counts as full.

**Test.** `test_nodes_restart_after_another_program_has_filled_their_disks`.
