# core9-3: full stores purge a deleted snapshot whose data a kept snapshot has too

**Found by** an independent model-run test of the core.

**Showed as** a failed `snapshot restore` after a log had grown between two snapshots and was then truncated. The purge had freed nothing.

**Cause.** The scan compared a deleted snapshot's chunk only with the live chunk.

**Fix.** It also leaves out the bytes that the nearest kept snapshot on either side has.

**Cost.** Up to two more reads of the history for each chunk that the scan examines.

**Test.** `test_full_stores_keep_deleted_snapshots_whose_data_a_kept_snapshot_has`.
