# host-5: after a takeover, two hosts wrote one mappable file

- **Found by:** an independent model-run test.
- **How it showed:** Another host wrote and synced a file that this host still had mapped, instead of getting EBUSY. This host's dirty page then overwrote those bytes.
- **Cause:** The two records of [host-4](host-4.md), in the other order. The empty one took the `kCachedFile` record, so the open handles counted as direct, and the next open released the cache lock.
- **Fix and cost:** As for host-4.
- **Test:** `test_restart_just_after_a_locked_file_was_reopened_keeps_its_cache_lock`.
