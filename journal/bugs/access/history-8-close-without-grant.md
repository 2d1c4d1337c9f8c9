# A close during a revoked grant leaked the lock and the mark

Found by an independent model-run test of recorded histories.

Cause: A definite error ended the attempts to unlock and to close.

Fix: The queue of bug-mount-4 outlasts any error, and the last handle. Refused closes are repeated too: see bug-release-22.

Test: `test_close_without_grant_ends_lock_once_grant_returns`.
