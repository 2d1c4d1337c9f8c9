# A mirror grant became a read grant on an old catalog

An independent model-run test of the operator's tools found it. `access grant --mirror` reported success on a catalog of 0.2.

**Cause.** That release skips the field, and the command did not check the feature version.

**Fix.** The command checks it.

**Cost.** None.

**Test.** `tests/integration/test_unconfirmed_upgrade.py`.
