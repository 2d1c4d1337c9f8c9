# One wrong clock purged deleted volumes

- **Found by:** an independent model-run test of the known issues.
- **Symptom:** A catalog leader whose clock was 25 h ahead purged a volume a minute after its deletion.
- **Cause:** The deletion and the purge each trusted one leader's wall clock.
- **Fix:** Both poll a majority of the group. The deletion records the latest of those times, and the purge uses the
  earliest; so do deleted snapshots, and the expiry of audit records. Monotonic time would restart with each leader.
- **Cost:** A deletion takes one more round trip. Nothing expires while most members run 0.3.
- **Test:** `test_deleted_volume_outlasts_a_wrong_clock_of_the_leader`.
