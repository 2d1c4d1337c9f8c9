# check8-4: a revert or commit that replaces large records fills the meta disks

- **Found by:** an independent model-run test.
- **Symptom:** A revert that removed 7,200 xattrs of 60 KB passed the space check with 155 MiB free. The cell's writes got `ENOSPC` until the volume was purged.
- **Cause:** `merge_size.cc` counts the written records, but not the replaced ones, which are copied to the history if a snapshot keeps them.
- **Open:** No fix has been tried. The estimate must add those records, and for a revert the creations after its target. A deleting transaction
  must remain possible on nearly full disks.
- **Test:** `RevertThatRemovesLargeRecordsIsRefused`, an expected failure.
