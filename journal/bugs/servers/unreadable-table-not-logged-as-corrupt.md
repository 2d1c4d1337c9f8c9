# A running meta server did not log that its store was corrupt

- **Found by:** one timeout of `test_unreadable_page_is_repaired` in about 65 runs, of which no log was kept.
- **Symptom:** With a newer table beside the damaged one, the same timeout occurred in 6 of 6 runs. A slow run can give such a table.
- **Cause:** The start reads only the newest checkpoint. When a later read or the scrub met the page, the replica was discarded, but
  the log had only the text of EIO.
- **Fix:** The server logs that the store is corrupt whenever it discards one.
- **Test:** The case of that test with `has_newer_table`.
