# core13-4: a removed tree made a later commit conflict

It is a known issue, and open.

- **Found by:** an independent model-run test.
- **Symptom:** After `tree remove` of a tree with hard links to other files, a transaction that rewrote those files was refused.
- **Cause:** The background unlink raises the file's content version, which is all that the validation compares.
- **Options, neither built:** Postponing such unlinks while a transaction is open would never free the tree on a busy volume. Merging link counts by their difference
  must also merge the recorded names, and decide when a file that both sides have unlinked is removed.
- **Test:** `UnlinkOfAHiddenLinkDoesNotConflictWithALaterTransaction`, an expected failure.
