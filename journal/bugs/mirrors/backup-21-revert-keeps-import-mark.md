# A revert kept the mark of an interrupted import

- **Found by:** an independent model-run test of backups.
- **Symptom:** after Ctrl-C on an import and a revert at once, every publish failed.
- **Cause:** a revert kept the marks of live sessions, and that of a killed import lasts for a minute.
- **Fix:** a revert ends the mark and makes the session read-only. An import that is still running then fails, instead
  of reporting success without the files that the revert has removed.
- **Cost:** such an import must be repeated.
- **Test:** `RevertStopsAnImportAndEndsItsMark` in `tests/unit/volume/backup_test.cc`.
