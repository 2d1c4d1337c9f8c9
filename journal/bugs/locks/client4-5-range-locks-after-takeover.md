# After a takeover from 0.3, unlocking a lost range left the mount failing

Found by an independent model-run test of live mounts. It is mount-5 for locks from before the takeover.

Cause: 0.3 has retained no ranges, so each holder was presumed to have the whole file, which no range unlock ends.

Fix: At the takeover, the mount tests the file's locks, and drops the ranges that a holder cannot have. It uses the answers only if the
session has lasted through them, and has lost no lock on that file.

Cost: A few queries and one commit per locked file. The presumption stays for locks that were lost before the takeover, for other
owners' shared ranges, and while another host maps the file. Then an unlock of the whole file or a close ends the errors.

Test: `test_unlock_of_the_last_lost_range_ends_errors_after_a_takeover` in `tests/upgrade`.
