# check6-1: an audit record of a transaction named another file

- **Found by:** an independent model-run test.
- **How it showed:** A transaction swapped a directory in and removed a file in it, while another host renamed a subdirectory of the one that was swapped out.
  The record named the intact file in that subdirectory.
- **Cause:** The fix of [export-17](export-17.md) resolved the view's path in the base, where the same name led to another directory.
- **Fix:** The resolution ends at the first name that the transaction has written. Comparing the name's last value with the base would miss a swap that was undone.
- **Cost:** Below such a name, the path lacks the renames of others, as in 0.5.
- **Tests:** `AuditTrailTest.RecordsOfATransactionOmitMovesInADirectoryThatItHasReplaced`.
