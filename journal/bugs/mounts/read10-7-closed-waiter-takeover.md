# A lock waiter whose descriptor was closed kept its lock after a takeover

- **Found by:** an independent model-run review of the fix of lock7-1.
- **Symptom:** One thread waited in `F_SETLKW`, another closed that descriptor while a duplicate stayed open, and the mount command
  was repeated. The call failed with EBADF, but no other host could take the lock.
- **Cause:** Only a FLUSH started the inspection of the waiter's descriptor, and the successor had not seen that FLUSH.
- **Fix:** A request also inspects its descriptor when it first has to wait.
- **Cost:** one inspection in `/proc`, on a worker thread, for each `F_SETLKW` that meets a conflict.
- **Open,** as part of lock7-1: the descriptor's number leads to a file again by the takeover, or the lock is free by then.
- **Test:** `test_waiter_has_the_lock_only_if_it_succeeds_after_a_takeover`.
