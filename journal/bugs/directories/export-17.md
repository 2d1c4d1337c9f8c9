# export-17: an audit record of a transaction had a directory's former name

- **Found by:** an independent model-run test.
- **How it showed:** `--path` with the real name did not list a removal.
- **Cause:** The path was that of the transaction's view, which lacks the renames of others.
- **Fix:** The commit resolves the path in the base, and gives each directory its live name, unless the transaction itself has moved it. Keeping an inode in the record and
  building the path after the merge would have applied the later renames of the transaction to its earlier records.
- **Cost:** Two lookups for each directory of the path. Feature version 6.
- **Tests:** `AuditTrailTest.RecordsOfATransactionHaveTheMovesOfOthersButNotItsLaterOwn`.
