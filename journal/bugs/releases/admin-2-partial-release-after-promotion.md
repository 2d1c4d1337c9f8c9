# admin-2: a partial release split a transaction after a promotion

- **Found by:** an independent model-run test.
- **Symptom:** A standby that was unconfirmed while it mirrored accepted `--only` of one file of a transaction after its promotion.
- **Cause:** Only feature version 5 recorded the last mirror round, and 0 was taken for "never".
- **Fix:** A former mirror without that record refuses `--only`. Its next snapshot of the live volume for a release becomes the record.
- **Cost:** Such a volume needs `cluster upgrade` and one full publish.
- **Test:** `PromotedMirrorThatHasNotRecordedItsLastRoundNeedsAFullRelease`.
