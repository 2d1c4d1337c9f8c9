# A writer that reopened its file failed every publish

- **Found by:** an independent model-run test of releases.
- **Symptom:** one loop rewrote a file and opened it again at once. No drain stopped it.
- **Cause:** the mount omitted the close if the file had a new writable handle within 5 ms, so the mark never ended.
- **Fix:** a mark that is older than 100 ms ends before the next handle changes the file.
- **Cost:** up to one more commit per 100 ms for such a writer.
- **Test:** `test_publish_stops_a_writer_that_reopens_its_file_at_once` in
  `tests/integration/test_interrupted_writers.py`.
