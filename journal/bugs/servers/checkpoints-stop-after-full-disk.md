# A meta server never wrote a checkpoint again

- **Symptom:** After minutes with a nearly full disk, a server stopped writing checkpoints, `status` said healthy, and SIGTERM did not end it.
- **Cause:** ENOSPC blocks RocksDB's automatic compactions, and only a completed write lifted the block. At 44 tables in level 0, RocksDB stalls that write.
- **Fix:** A thread lifts the block when the requests for compaction end. A timer on the loop would not run while the store is being
  closed. `status` reports a checkpoint that has been due for 30 s, whatever the cause.
- **Failed attempt:** Lifting the block alone passed a test with one failed compaction, but not the real server. After a failed exclusive
  compaction RocksDB schedules nothing until the next flush, so the thread also calls `SuggestCompactRange` with an empty range.
- **Test:** `SmallDiskTest.WritesContinueWhenRequestsEndAfterAFailedCompaction`, `StatusNamesAMetaServerWhoseCheckpointsAreStalled`.
