# Unlocking a lost range left the whole mount failing

Found by an independent model-run test of mounts, and one of recorded histories.

Cause: Only an unlock of the whole file ended the loss.

Fix: The mount tracks each holder's ranges, and ends the loss with the last one.

Test: `test_unlock_of_lost_lock_ends_errors`.
