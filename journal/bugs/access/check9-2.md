# check9-2: a path grant showed the transaction that was the volume's last change before it

- **Found by:** an independent model-run test of the fix for [check6-4](check6-4.md).
- **How it showed:** A vendor listed and aborted the studio's transaction.
- **Cause:** The grant's version was that transaction's id, and the comparisons were `<`, as for snapshots.
- **Fix:** Transactions are compared with `<=`. Each begins under a new version, so no later one is hidden.
- **Cost:** None.
- **Test:** `test_only_the_transaction_directly_before_a_grant_is_hidden`.
