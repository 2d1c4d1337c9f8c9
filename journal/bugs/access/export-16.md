# export-16: any NFS user could enter any open transaction

- **Found by:** an independent model-run test.
- **How it showed:** A user read and changed uncommitted files below a private directory, by the small number of the transaction.
- **Cause:** The mount admits root to every view, and Ganesha looks names up as root.
- **Fix:** The NFS server is admitted to no view.
- **Cost:** None.
- **Test:** `test_client_cannot_enter_a_transaction`.
