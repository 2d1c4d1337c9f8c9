# An outage made a mirror skip snapshots

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** With the source's stores down for 30 s, an update succeeded without the snapshots that had a since deleted
file.

**Cause.** A failed read of the snapshot and a successful read of the live file counted as lost data, although the
latter had read nothing.

**Fix.** Only the stores' answers prove a loss: a gateway now says when all holders lack an object or have it corrupt
(`IsDataLost`). It is a message, since the error must stay retryable and old hosts know no new code. Likewise, a stale
error no longer proves that a snapshot was deleted: the list of snapshots must agree.

**Cost.** A mirror passes lost data only while all of its stores answer. A gateway of 0.3 confirms only missing copies,
not corrupt ones.

**Test.** `test_outage_of_stores_skips_no_snapshot` in `tests/integration/test_mirror_fidelity.py`.
