# A hidden caller got ESTALE in the rename that followed a lost one

- **Found by:** `OnlyOneOfTwoEqualRenamesSucceeds`, once the flush of floors had shifted its timing.
- **Symptom:** A caller outside the mount's PID namespace lost two races for a rename within 2 s. The second gave ESTALE, not ENOENT.
- **Cause:** The first call's lookup of its source stayed on record after its RENAME had failed. It caused a needless refusal of
  the second call, which then had no repetition left for its own race.
- **Fix:** A RENAME that fails with ENOENT erases that record, as a successful one does.
- **Cost:** None.
- **Test:** `OnlyOneOfTwoEqualRenamesSucceeds`.
