# KB34: a site and a gateway may have ended without a log line

**Found by** earlier development: one run of `test_release_roll.py`, and one with 3,000 connections ([admission](../../admission.md)). No log was kept.

**Not reproduced.** Both attempts had a load average of about 100.

- Two runs of the 18 tests of `test_release_roll.py` reported no crash and no missing site.
- `rowan bench load --sessions 3000 --connection-per-session --depth 3000` ran for 20 s against one gateway, with all nodes on two cores. It had
  no error and no wrong answer, and every node stayed up.

The cause is unknown, so there is no fix and no test.
