# multi-file-release: by default a release could have half an asset

- **Found by:** an independent model-run test.
- **Symptom:** A tool replaced 20 of 50 tiles and failed, and the next publish released the mix. A killed writer that looked finished did the same
  (KB16).
- **Cause:** A publish assumed that a volume without open files is complete.
- **Fix:** It refuses changes outside a transaction or a finished import: [the default release](../../default-release.md).
- **Cost:** Nightly jobs that publish plain writes need `--allow-uncommitted`. Feature version 6.
- **Test:** `test_default_release.py`, `UncommittedChangesTest`.
