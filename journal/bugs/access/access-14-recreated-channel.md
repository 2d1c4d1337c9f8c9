# A recreated channel published the volumes of the deleted one

- **Found by:** an independent model-run test of access control.
- **Symptom:** The clients of the new channel could read every volume of the old one.
- **Cause:** The default of the log entry took the last release, even of a deleted channel.
- **Fix:** The leader names the volume of the same name. From feature version 4 on, a deletion also resets the
  retention count.
- **Cost:** None.
- **Test:** `test_recreated_channel_inherits_no_volume_and_no_retention`.
