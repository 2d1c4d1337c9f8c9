# `import` failed under a low rate limit

**Found by.** An independent model-run stress test.

**Symptom.** Every run ended with a timeout.

**Cause.** Thousands of requests started their timeouts together.

**Fix.** `RequestWindow` starts with 8 requests, grows while they are fast, and shrinks when they take over an eighth of
`--io-timeout` or 4 s.

**Cost.** About ten round trips until a copy has its full concurrency. A very low limit that is set during a copy can
still fail that run; the next one adapts.

**Test.** `test_import_slows_down_under_a_rate_limit` in `tests/integration/test_transfer_fidelity.py`.
