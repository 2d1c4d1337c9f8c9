# `rowan mirror` failed while the mirror was being published

**Found by.** An independent model-run test of releases.

**Symptom.** It exited with "volume is held for a snapshot".

**Cause.** The last step of a round was not repeated after that error.

**Fix.** It is repeated with a backoff.

**Cost.** None.

**Test.** `test_update_waits_while_the_mirror_is_published` in `tests/integration/test_mirror_fidelity.py`.
