# client13-4: a transaction committed over a silent host's lock, and the host then overwrote it

- **Found by:** an independent model-run test.
- **How it showed:** A host held an exclusive lock and was paused beyond its session timeout. Another ran the same program in a transaction, and committed. The first host got its lock
  back, and wrote what it had computed from the old content. Both programs exited with 0.
- **Cause:** Locks in a transaction are private, so the commit's check stands for taking the lock. It ignored expired locks, as a new lock does, but did not end them.
- **Fix:** The merge ends each expired lock that would have refused the commit in an open session. Both use `InodeChange::ConflictsWith`. That includes a file that the
  transaction has replaced or removed, whose lock record outlasts it.
- **Cost:** One lookup for each changed file, in a volume that has locks. Feature version 6.
- **Tests:** `TransactionTest.ACommitEndsTheExpiredLocksOfTheFilesThatItChanges`.
