# A killed creator left its file `open`

- **Symptom:** Every publish failed, although no process had the file open.
- **Cause:** A signal cancelled the CREATE between its commit and the creation of its handle, so no RELEASE followed.
- **Fix:** The connection cancels no handler that has a committed mutation in the journal. That covers each wait after a commit: the
  write-back cache, the replacement of leases and watches, the updates of the kernel's size, and later mutations of the same call.
  A wait inside the session precedes the result, and is settled as an abandoned mutation. Moving single waits was rejected,
  because the next one would bring the bug back.
- **Cost:** A process that is killed in that instant, just as an outage begins, ends only with that wait.
- **Test:** `test_creator_that_is_killed_after_its_commit_leaves_no_open_file`.
