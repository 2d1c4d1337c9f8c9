# The release floor was lost with a failed state disk

- **Found by:** the project, as a known issue; an independent model-run test reproduced it.
- **Symptom:** A host read release 2 while its state disk had failed, and release 1 of a restored cluster after a
  reboot.
- **Cause:** The floor was only in memory.
- **Fix:** While the state disk fails or stalls, floors are flushed to `floors/` in the default state root, if that is
  another file system. They count only beside a state file, so an empty state directory still accepts a restore.
- **Cost:** Up to 2 s more for one lookup of `current`, if both disks stall.
- **Test:** `test_release_floor_outlasts_a_failed_state_disk`.
- **Open:** If the default state root is on the failed disk too, no fix keeps both promises. A host that read release 2
  before a restore has the same disk, and sees the same cluster, as one that crashed at release 1. The second must serve
  release 1, so the first would have had to refuse release 2; but a failed state disk must fail no read.
  `test_release_that_was_read_is_in_the_durable_floor` is the expected failure.

**Since 0.5** a host [fails closed](../../floors.md) instead. The fallbacks, their timeouts and their tests are gone.
