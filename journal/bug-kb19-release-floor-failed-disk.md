# Open: the release floor is lost with a failed state disk

- **Found by:** the project, as a known issue; an independent model-run test reproduced it.
- **Symptom:** A host read release 2 while its state disk had failed, and release 1 of a restored cluster after a
  reboot.
- **Cause:** The floor was only in memory.
- **Fix:** None; no code was tried. Without durable state, the host must either refuse the new release, which breaks the
  promise that a failed state disk fails no read, or refuse every start after an unclean stop.
- **Test:** `test_release_that_was_read_is_in_the_durable_floor`, an expected failure.
