# Defragmentation unshared copies until the stores were full

- **Found by:** an independent model-run test of the stores.
- **Symptom:** 30 copies of a fragmented file took the stores from 7% to 105% without a write.
- **Cause:** Each copy's extents were merged into an object of its own, which freed nothing.
- **Fix:** Extents of an object with more references than bytes are never merged, by the periodic pass, for a stream or
  by `gc`. So a merge copies at most what it frees.
- **Cost:** Such copies stay fragmented.
- **Test:** `test_defragmentation_does_not_duplicate_shared_data`
