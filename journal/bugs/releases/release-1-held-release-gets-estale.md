# A read of a held release got ESTALE

- **Found by:** an independent model-run test of the releases.
- **Symptom:** A cold read of release 1 failed when release 2, which has the same file, retired.
- **Cause:** The shared node read through its newest tree, whose reader overlapping reads kept alive after the kernel
  had forgotten that release.
- **Fix:** Trees are ranked: active, retiring, forgotten. After ESTALE a request is repeated with the other trees of
  the node, which closes the race that a rank alone leaves.
- **Cost:** None measured.
- **Test:** `test_overlapping_reads_of_held_release_survive_retirement_of_another`.
