# core7-3: repair after two successive failures took the space for writes

**Found by** an independent model-run test of the core.

**Showed as** ENOSPC in a cluster that had been 61% full, when a second of 5 stores failed after the first had been replaced.

**Cause.** A store that held no more groups did not count as down.

**Fix.** The domains of all active stores that have been silent for the replacement timeout count.

**Test.** `test_repair_during_an_outage_of_two_stores_leaves_space_for_writes[True]`.
