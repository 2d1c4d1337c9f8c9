# Buffered appends were 100 times slower once their file had been mapped

- **Found by:** an independent model-run test of the last fix of bug-page3-1, which had caused it.
- **Cause:** each append notified the kernel of its size, for as long as the file stayed open.
- **Fix:** it does so only if the last page may be cached, or a page is read during the append's drop.
- **Measured,** on a loaded machine: 31,121 appends in 2 s to a mapped file, and 18,894 to one that was never mapped.
- **Test:** `test_buffered_appends_to_a_file_that_has_been_mapped_send_no_notifications` counts the mount's write calls: 1,006
  for 1,000 appends, and 3,811 without the fix.
