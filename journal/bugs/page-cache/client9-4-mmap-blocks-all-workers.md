# client9-4 to client9-6: one process's `mmap` blocked all workers of a mount

- **Found by:** an independent model-run test of the clients. The fix of mount-1 had caused it.
- **Symptom:** while one thread's `mmap` saved dirty pages, the plain reads of its other threads took 5 s or got EINTR. Other processes'
  reads stalled and their mappings went stale. With an `ftruncate` of the mapped file, the mount deadlocked (client9-5).
  A read into a mapping of another mount succeeded without its bytes (client9-6).
- **Cause:** each read's search of `pagemap` waited for the process's `mmap_lock`, and kept its worker beyond the timeout. No worker was left
  for notifications, or for the search of `/proc` on which the truncation, and so the `mmap`, depended. A timeout counted as
  an unknown buffer, for which only the drops of the reading mount are checked.
- **Fix:** the search uses `PROCMAP_QUERY`, which did not wait on Linux 7.3. Searches take at most 16 workers for one process, and 40 of the 64
  in all. A read without `O_DIRECT` waits for its search for 120 s instead of 5 s, and a timeout always refuses the read.
- **Cost:** on a kernel whose search waits, that process's reads last until its `mmap` ends. There, one with `O_DIRECT` can still get EINTR
  after 5 s: it may be asynchronous, and fill the queue that the `mmap`'s writes need. A search for a thread other than the first also
  reads its `status`.
- **Not changed:** the inspections of split calls before Linux 6.13, and that of a locked file's page fault, can wait for the same lock.
- **Test:** `test_long_mmap_fails_no_read_of_its_process_and_stalls_no_other`, with and without the query. It has no truncation, because
  a failure would then hang the machine's `ps`; it shows that a worker stays free.
  Also `test_read_into_a_mapping_is_saved_beside_a_long_mmap`. The fix of read10-3 has since narrowed that EINTR, and has its expected failure.

**Closed in 0.5.** Direct handles refuse `MAP_SHARED`, so this mechanism and its tests are gone: see [shared mappings](../../shared-mappings.md).
