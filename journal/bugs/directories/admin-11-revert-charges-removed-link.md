# admin-11: a revert charged a file to a directory that no longer had it

- **Found by:** an independent model-run test.
- **Symptom:** An empty directory had 2 MiB and gave `EDQUOT`, after a revert to a snapshot of 0.4.
- **Cause:** Such a snapshot keeps a removed link as the most recent one, and only the count repaired that.
- **Fix:** The revert replaces it with a link that the snapshot has.
- **Cost:** Feature version 6. A volume that 0.5 has reverted is named by `fsck`, and `--repair-totals` repairs it.
- **Test:** `RevertChargesAFileToADirectoryThatHasIt`.
