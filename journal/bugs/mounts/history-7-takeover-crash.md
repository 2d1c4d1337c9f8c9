# A takeover crashed while the catalog was slow

Found by an independent model-run test of recorded histories, as SIGSEGV with an open file.

Cause: The inherited files caused a notification before the connection had libfuse's state.

Fix: Notifications wait for that state.

Test: `test_takeover_with_open_file_survives_slow_cluster`.
