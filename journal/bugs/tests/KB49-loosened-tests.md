# Tests had been loosened for known bugs

**Found by** an independent model-run review of the history.

**Showed as** four checks that accepted a broken promise: the soak's counters (97e36bf, for KB11), its bound on deleted
snapshots (5eca385, for KB6), the simulated load's administrative requests (9e762d4, for KB25), and the mount model's
EPERM for a new owner (KB22). The simulated race of two renames exempted some callers (KB15).

**Cause.** Each test had been adapted to the bug that it showed.

**Fix.** Each is strict again, with its bug's fix. The mount model still accepts that EPERM around a fault or a slow `chown`,
where a host is not waited for. The long soak has not been run since.

**Test.** `tests/soak/workloads/{counters,ranges}.py`, `tests/simulation/cluster_load.cc`, `tests/fault/mount_model`, and
`OnlyOneOfTwoEqualRenamesSucceeds`.
