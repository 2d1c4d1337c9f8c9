# admin-14: an aborted import says that the other entries were copied (open)

- **Found by:** an independent model-run test.
- **Symptom:** `import --keep-going` into a volume that requires transactions ended with "the others were copied; nothing was imported". Nothing was.
- **Cause:** `TransferTree` words the error without knowing of the transaction.
- **Possible fix:** Let the caller that owns the transaction word the summary. None has been tried.
- **Test:** The expected failure is `test_aborted_import_does_not_report_that_other_entries_were_copied`.
