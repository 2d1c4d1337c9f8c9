# A lock on an unlinked file left the mount failing after an expiry

Found by an independent model-run test of mounts.

Cause: The inode had been reclaimed with its lock records, so the returning host could not tell whether another had taken the lock. Its unlock
also failed before it ended the loss.

Fix: An unlock of a reclaimed inode succeeds. From feature version 4 on, the lock record of an expired session outlasts its inode. Any later lock
deletes that record, so its presence proves that the lock was not taken, and the host reclaims it. The file's data is still freed.

Cost: One small record stays for each file that a host had locked if it never returns, now also after the file's removal.

Tests: `test_unlock_of_lost_lock_ends_errors`, `test_mount_unlinked_locks.py`.
