# A handled signal ended a lock wait with EIO

Found by an independent model-run test of mounts.

Cause: The wait counted as a stalled change.

Fix: Any signal ends the wait with EINTR, also in an outage, and the age of the request starts again with each commit.

Test: `test_handled_signal_ends_lock_wait_in_outage_with_eintr`.
