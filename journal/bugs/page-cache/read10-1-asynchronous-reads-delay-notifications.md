# read10-1: asynchronous reads beside a long `mmap` kept all mappings of the mount stale

- **Found by:** an independent model-run test of reads.
- **Symptom:** while one process's `mmap` with `MAP_FIXED` saved dirty pages beside its AIO reads, an unrelated mapping missed another host's writes.
- **Cause:** each reply to a thread waited for all of that thread's buffer searches, which waited for the `mmap`. Notifications wait for such replies.
- **Fix:** a reply waits only for stores. A search that finds a mapped buffer is repeated if a reply to its thread was written meanwhile,
  because that reply may have ended the call. Holding back only the request's own reply would not do: the search for an asynchronous read
  can find the buffer of the same thread's synchronous read of that range.
- **Cost:** a read into a mapping may be searched for twice. Not measured.
- **Not changed (from the code, not reproduced):** a store waits for the `mmap` too. So a thread that has asynchronous reads in flight and also
  reads synchronously into a mapping can still delay notifications.
- **Test:** `test_asynchronous_reads_beside_an_mmap_leave_other_mappings_current`.
