# An import whose session had expired went on after a revert

**Found by** an independent model-run test of the operator's tools.

**Showed as** an import that was silent for the session timeout, with no mutation in progress, resumed after a revert and exited
with 0. The volume had half of it, without a mark, and a publish released that.

**Cause.** A revert stops an import through its session. The client replaced the expired session with one that had no mark and
had not been stopped.

**Fix.** An import never replaces its session, so an expiry fails it. The cost: an import that is silent for 60 s must be
repeated.

**Test.** `tests/integration/test_stopped_imports.py`.
