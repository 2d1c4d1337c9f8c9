# branch-4: repeating a failed import did not end its mark

- **Found by:** an independent model-run test.
- **Symptom:** Once the volume required transactions, every publish advised a repetition that did not help.
- **Cause:** An import in a transaction sent no mark.
- **Fix:** It sends the end of one after its commit. Where transactions are required, that ends the marks that a beginning would take over. An import
  under a path grant still ends none, because it may name no path.
- **Cost:** One more commit for each import. Feature version 6.
- **Test:** `ImportInATransactionEndsTheMarkOfAFailedOne`.
