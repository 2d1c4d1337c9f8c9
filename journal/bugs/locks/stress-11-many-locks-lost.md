# A host with many locks lost untaken ones after an expiry

Found by an independent model-run stress test.

Cause: It reclaimed one file at a time, and nothing renewed the new session meanwhile.

Fix: It renews that session, and reclaims 64 files at a time.

Test: `test_locks_are_reclaimed_although_that_outlasts_session_timeout`.
