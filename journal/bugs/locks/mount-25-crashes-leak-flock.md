# Four quick crashes leaked a flock

Found by an independent model-run test of mounts.

Cause: The successor failed all inherited requests, and the kernel never repeats a close.

Fix: It always runs FLUSH, RELEASE and RELEASEDIR.

Test: `test_close_survives_repeated_crashes`.
