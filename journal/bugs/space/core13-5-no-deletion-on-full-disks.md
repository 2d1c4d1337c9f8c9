# core13-5: on nearly full meta disks, nothing could be deleted where transactions are required

- **Found by:** an independent model-run test.
- **Symptom:** `rm` got `EROFS`, and `transaction run` got `ENOSPC`.
- **Cause:** Beginning a transaction counted as growth.
- **Fix:** It is allowed. Each change in it is checked as it would be outside, and a commit of 4 MiB or more is refused.
- **Cost:** Feature version 6.
- **Test:** `MergeSpaceTest.TransactionDeletesFilesOnNearlyFullDisks`.
