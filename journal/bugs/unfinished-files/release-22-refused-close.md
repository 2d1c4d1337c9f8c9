# A refused close was forgotten

- **Found by:** independent model-run tests of releases and of backups.
- **Symptom:** a file was closed while its volume was demoted. After the promotion it stayed `open`, and an append
  ended the mark of its failed write.
- **Cause:** the mount logged the refusal and dropped the file with its failure.
- **Fix:** the mount keeps the file, also across a restart, and repeats the close each second and before the next
  change. Accepting the close on a demoted volume was rejected: that volume must not change, and a withdrawn grant has
  the same effect.
- **Cost:** one refused request per second while a close is pending.
- **Test:** `test_close_that_a_demoted_volume_refuses_is_repeated` in `tests/integration/test_interrupted_writers.py`.
