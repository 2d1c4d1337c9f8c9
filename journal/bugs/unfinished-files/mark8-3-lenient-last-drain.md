# A publish with a timeout below 16 s failed beside overlapping writers

- **Found by:** an independent model-run test of the earlier fixes of marks, drains and moved directories.
- **Symptom:** `--file-timeout 10s` failed beside four writers of one host whose files took 4 s.
- **Cause:** the phase that admits second files fell into the last drain.
- **Fix:** the catalog says which drain is the last, and that one admits none.
- **Cost:** `DrainVolumeRequest::is_last`. With such a timeout, a job that needs a second file has only the pause, as in 0.3.
- **Test:** `PublishWithAShortTimeoutDrainsOverlappingWritersOfOneHost`.
