# A signal made an open with `O_TRUNC` succeed without its truncation

- **Found by:** an independent model-run test of the earlier fixes of marks, drains and moved directories.
- **Symptom:** on a mount that 0.2 had created, the new bytes of a caller with `no_new_privs` were mixed with the old ones.
- **Cause:** the GETXATTR that truncates ran as a query, which any handled signal cancels, and the kernel ignores its error.
- **Fix:** it runs as a mutation. If it fails nevertheless, the handle refuses writes, and the mark is `write-failed`.
- **Limit:** after a takeover in between, only the close fails.
- **Test:** `test_signal_during_a_truncation_does_not_mix_contents_after_a_takeover`.
