# One user's rate limit stalled a mount's other users

An independent model-run test of access control found it. A 4 KiB write of an unlimited user took 13 s.

**Cause.** All users shared one queue, whose window took the limit for the link's rate.

**Fix.** Each user has a window in each direction.

**Cost.** On a slow link each new user starts with 1 MiB in progress.

**Test.** `tests/unit/client/server_pool_test.cc`.
