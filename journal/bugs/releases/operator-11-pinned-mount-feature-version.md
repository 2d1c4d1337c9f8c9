# A `--no-failover` mount never learned of the confirmation

An independent model-run test of the operator's tools found it. Its audit records had no user 70 s after `cluster upgrade`.

**Cause.** Only the return to the preferred server refreshed the version, at intervals that grow to 8 minutes.

**Fix.** A client asks every 5 to 10 s for as long as the cluster's version is below its own.

**Cost.** That request, during upgrades only.

**Test.** `tests/integration/test_unconfirmed_upgrade.py`.
