# tier-8: a hung bucket fails the reads from other buckets (open)

- **Found by:** an independent model-run test.
- **Symptom:** While hosts read 600 MiB from a bucket that did not answer, every read from another, healthy bucket got EIO.
- **Cause:** All classes share the 512 pending segments of a store's `S3ReadCache`, and its `kWouldBlock` ends the search for another store.
- **Possible fix:** A limit for each class.
- **Test:** `test_hung_bucket_does_not_delay_a_read_from_another`, an expected failure. It is not strict, because the reads of the hung bucket must come first.
