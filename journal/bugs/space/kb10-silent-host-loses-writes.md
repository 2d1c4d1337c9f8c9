# A paused host lost buffered writes to the quota

- **Found by:** the project, as a known issue; an independent model-run test reproduced it.
- **Symptom:** After a pause of 8 s, `fsync` gave EDQUOT for writes that had returned.
- **Cause:** A broken lease gave up its allowance, and other hosts used the room.
- **Fix:** The allowance lasts until the session ends. A call that needs those bytes gets EIO, as a rename of that file
  does. EDQUOT would claim that the quota is full, waiting would outlast `--io-timeout`, and admitting the late writes
  anyway would exceed the quota.
- **Cost:** Near a quota, writes can fail for up to 60 s after a buffering host has died. It begins with feature version
  4.
- **Test:** `test_late_write_of_a_paused_host_keeps_its_room`, `BrokenLeaseKeepsItsRoomUntilItsSessionEnds`.
