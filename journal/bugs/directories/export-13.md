# export-13: an imported empty file had no `close` event

- **Found by:** an independent model-run test.
- **How it showed:** A follower that waits for complete files never got it.
- **Cause:** `import` did not open a file for writing if it had no data.
- **Fix:** It opens every regular file. The request that sets its times closes it.
- **Cost:** No further request. An empty file is unfinished until then, as any other.
- **Tests:** `test_imported_empty_file_has_a_close_event`.
