# admin-13: `1M` was read as one minute

- **Found by:** an independent model-run test.
- **How it showed:** `snapshot schedule --every 1M --keep 12` deleted all earlier scheduled snapshots within 12 minutes.
- **Cause:** The parser ignored the case of units, and `M` means months in systemd and in backup programs.
- **Fix:** `M` is refused as ambiguous, with both spellings.
- **Cost:** A script or configuration that means minutes must write `m`.
- **Tests:** `QuantitiesTest.ParsesDurations`.
