# An `open` that failed after a restart of the mount leaked its handle

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** after that host's next write the file stayed `open`, and every publish failed.
- **Cause:** a handle is retained before its reply. The successor inherited it, the repeated request failed before it
  had taken the handle over, and the kernel sends no RELEASE for a failed open.
- **Fix:** a handle is pending until just before its reply. A successor removes each that is still pending once its
  request has ended. Removing them at the start was rejected: that would finish a file whose creation is being repeated.
- **Cost:** one more store to retained memory for each open.
- **Test:** `test_file_is_finished_after_its_open_has_failed_across_a_restart`.
