# core4-6: full stores purge a deleted snapshot that holds no space

**Found by** an independent model-run test of the core.

**Showed as** a lost snapshot that equalled the live volume, beside an older one with data.

**Cause.** The fix of store3-4 tested the bytes of all the volume's snapshots together.

**Fix.** A deleted snapshot is purged, by name, only if it has a version of a chunk that only deleted snapshots have, with bytes that the
live file lacks.

**Cost.** While the stores are full, each attempt reads the index of the records that were replaced after the oldest deleted snapshot.

**Test.** `test_full_stores_purge_only_the_deleted_snapshots_that_hold_data`.
