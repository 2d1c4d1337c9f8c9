# A killed opener was judged wrongly in two cases

- **Found by:** an independent model-run test of the earlier fixes of marks, drains and moved directories.
- **Symptom:** it left no mark if its child had used a mapping, and marked a whole file if it had kept only a read-only descriptor.
- **Cause:** a page write promoted no opener, and the close of any handle counted.
- **Fix:** a page write promotes the opener of the only writable handle. A mere opener counts only at the close of a writable one.
- **Limit:** with several writable handles, a page write names no opener. After a takeover, any close counts.
- **Test:** `test_killed_opener_marks_a_file_unless_it_has_only_a_read_only_descriptor`.
