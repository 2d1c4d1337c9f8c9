# Reads alone caused elections

- **Cause:** The index of `RecordCache` was one hash table, whose doubling took 2.9 s on the loop at 1.5 million files.
- **Fix:** 1,024 partitions, which rehash separately. Reserving the capacity would not do: erasures make the table rehash in place too.
- **Other tables on a leader:** `LeaseGrantor::holder_counts_` has at most 4 Mi inline keys, so its rehash reads no entry elsewhere.
  The remaining ones are bounded by a batch, by the number of clients or by a small constant.
- **Test:** `PartitionedHashTableTest` counts the hashes of one insertion.
