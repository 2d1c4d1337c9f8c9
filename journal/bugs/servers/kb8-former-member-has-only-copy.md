# A drain discarded a former member with the only copy

- **Found by:** an earlier review; an independent model-run test of the known issues reproduced it.
- **Symptom:** A replaced store returned with objects that the members lacked. Its drain ended at once, and its removal
  lost them.
- **Cause:** The drain counted only placement groups, not the objects that the store had yet to hand over.
- **Fix:** A running store is drained only when it reports no used bytes. A replaced store that is down cannot be
  removed while a shard reports lost objects. Calling those objects unreachable in `fsck` was rejected: it would hide
  the affected files for as long as any store is down. A former member also keeps a copy until all three members have
  it.
- **Cost:** A drain ends up to 3 s later. It waits for a member that is down, and for the deletion of files whose last
  copy on this store is corrupt.
- **Test:** `test_former_member_hands_over_the_only_copy_before_it_is_removed`
