# A killed process kept its fcntl lock

Found by an independent model-run test of mounts, with a gateway restart.

Cause: The unlock was part of the FLUSH, which a fatal signal cancels.

Fix: Every unlock enters a retained queue of its file, which a task of its own repeats until it commits. A later lock waits
for that queue.

Test: `test_lock_of_process_that_is_killed_in_outage_ends`.
