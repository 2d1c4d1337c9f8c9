# An old server started after the confirmation

An independent model-run test of the operator's tools found it. A gateway of 0.2 ran on a restored directory, and gave its hosts
EOPNOTSUPP.

**Cause.** A new directory had no format version, and the refusal of an old server was a final error.

**Fix.** `node add` and `node restore` write the identity record with the cluster's version. Servers refuse an old server with a
retryable error, so that its hosts fail over.

**Cost.** None.

**Test.** `tests/integration/test_unconfirmed_upgrade.py`.
