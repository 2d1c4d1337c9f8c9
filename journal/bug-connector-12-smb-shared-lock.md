# An SMB shared lock ends with another handle (open)

Found by an independent model-run test of the connectors, also on a local disk.

Cause: smbd takes one POSIX lock for both handles, and closes the descriptor that has it.

Fix: None. The mount sees only a regular close, and keeping the lock beyond it would exclude other hosts after the last SMB
lock.

Test: `test_shared_smb_lock_outlives_other_handle`.
