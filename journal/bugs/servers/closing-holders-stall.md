# closing-holders-stall: a leader pauses when holders of very many leases close together

**Found by** `tools/benchmark.py leader queries mix --leases --snapshots --duration 5 --threads 8` on an idle machine. It is open. In each of
three runs the longest validation of the first phase took 0.6 to 0.7 s, and two runs had elections. No answer was wrong.

**Cause.** Inferred, not profiled: at the end of a phase 120 holders close, after about 1.5 million grants, and `LeaseGrantor::RemoveHolder`
frees all leases of a holder in one step. The sweep of expired holders does the same. It needs steps, as `RevokeScope` has.

**Test.** None: the symptom is the duration of one turn of the loop, which takes no time in the simulator.
