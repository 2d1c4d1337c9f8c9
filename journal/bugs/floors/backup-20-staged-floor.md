# A mount saved a floor that its mirror did not show

- **Found by:** an independent model-run test of backups and mirrors.
- **Symptom:** Every later mount gave EIO until the update ended.
- **Cause:** Closing an expired session returned the staged version.
- **Fix:** It returns the visible version.
- **Cost:** None.
- **Test:** `ClosingAnExpiredSessionRevealsNoStagedVersion`.
