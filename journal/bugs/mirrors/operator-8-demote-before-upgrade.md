# `volume demote` reported an outage before the confirmation

An independent model-run test of the operator's tools found it. After 15 s it called a healthy shard unavailable.

**Cause.** The shard's refusal is retryable, and the command did not check the feature version.

**Fix.** `volume demote` and `mirror --resync` check it first.

**Cost.** None.

**Test.** `tests/integration/test_unconfirmed_upgrade.py`.
