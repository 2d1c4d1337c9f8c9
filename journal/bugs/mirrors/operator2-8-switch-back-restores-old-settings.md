# A switch and back brought back a withdrawn release and a revoked grant

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** `promote` printed the release as a comment, and nothing about the grant.

**Cause.** A resync related snapshots only by name, but a release's has another name in a mirror. The recovery commands
only added settings.

**Fix.** From feature version 4 on, a resync records the source's version in the snapshots of releases. `promote` first
prints the commands that remove the grants and user quotas which the source lacked.

**Cost.** A revocation that would affect other volumes or channels is only a comment, for the operator to judge.

**Test.** The two `test_switch_back_` tests in `tests/integration/test_mirror_fidelity.py`.
