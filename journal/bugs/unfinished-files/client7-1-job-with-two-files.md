# A job that needs a second file to finish its first failed nearly every publish

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `(sleep 0.2; echo pixels > frame) > log` in a loop, or a loop of `sqlite3`, failed 5 of 6 publishes.
- **Cause:** a drain deferred the second file, and each pause let the next job begin.
- **Fix:** from 5 s to 7 s after a publish began, a session that has had a file open for 0.3 s of waiting may begin files until its
  next close. Allowing that throughout would keep overlapping writers of one host from ever draining.
- **Cost:** overlapping writers of one host whose files take 2 to 4 s delay a publish until its third drain.
- **Open:** jobs that need more than about five further files, or run in parallel on one host. For `sqlite3` in a tight loop no cut is
  valid: the next journal is created within 0.3 s of the unlink of the last, which counts as a replacement, and a file is open at all other times.
- **Test:** `PublishSucceedsBesideAJobThatWritesAFrameWhileItsLogIsOpen`.
- **Expected failure:** `test_publish_succeeds_beside_transactions_with_a_journal`.
