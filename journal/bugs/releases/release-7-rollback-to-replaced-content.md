# A rollback published content that an earlier one had replaced

- **Found by:** an independent model-run test of the releases.
- **Symptom:** A held, broken release became current again.
- **Cause:** The chain of rollbacks ended at a retired release, which was taken for an original. After a raised
  retention count, a retired number was also taken for a cancelled one.
- **Fix:** Both cases are refused, with the number to pass. Storing the original was rejected: it would not cover
  existing releases.
- **Cost:** A rollback to a release beyond the retention count may need its number.
- **Test:** `test_rollback_refuses_content_that_a_retired_rollback_replaced`.
