# One import ended the mark of another

- **Found by:** independent model-run tests of backups and of releases.
- **Symptom:** two imports to one path overlapped. After the short one, a release had a part of the long one.
- **Cause:** the key of the mark was only the path.
- **Fix:** from feature version 4, the key also has the session. A success ends its own mark and those of ended
  sessions. An import of the same source from the same host replaces the earlier mark, so that the repetition of a killed
  import need not wait for its session to expire.
- **Cost:** if a killed import is repeated within a minute from another source or host, its mark stays until the next
  import or `--accept`.
- **Test:** `ImportEndsOnlyItsOwnMarkAndThatOfTheImportThatItRepeats` in `tests/unit/volume/unfinished_files_test.cc`.
