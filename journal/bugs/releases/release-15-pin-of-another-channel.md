# A pinned job continued on another channel

- **Found by:** an independent model-run test of the releases.
- **Symptom:** After the path was mounted from another channel, the job read the release of that channel with its
  number.
- **Cause:** A saved pin had only the number.
- **Fix:** It also has the cluster id and the channel. A foreign pin is dropped, and the tag of the job then gives
  ESTALE.
- **Cost:** A new field, written from feature version 4 on.
- **Test:** `test_pin_does_not_apply_to_another_channel_on_the_same_path`.
