# branch-6: a commit ignored the revoked directory of a hard link

- **Found by:** an independent model-run test.
- **Symptom:** A user overwrote a file in a directory that root had closed, if the file's newest link was elsewhere.
- **Cause:** The validation checked only the newest name.
- **Fix:** It checks every recorded name. If some are unrecorded, it checks every directory below the transaction's root that has changed since its
  beginning. Refusing all such files was rejected, because it would end transactions on trees that share files by links.
- **Cost:** Feature version 6. A transaction that changes a file with more than 9 names conflicts with any restricted directory in its tree, and with
  16,384 changed older inodes of the volume.
- **What failed:** The first fix counted every changed record, so 9,000 new files elsewhere refused a commit (check3-1). Now only inodes that the transaction's
  snapshot has are read, and counted.
- **Test:** `CommitChecksTheDirectoryOfEveryName`.
