# A lock outlasted the `fcntl` that failed with EBADF

- **Found by:** reading; a test reproduced it.
- **Symptom:** One thread waited in `F_SETLKW`, and another closed that descriptor. The wait ended with EBADF, but if a duplicate
  of the descriptor was open, the process kept the lock until it closed any descriptor of the file.
- **Cause:** The kernel undoes the grant with `locks_remove_posix`, which sends no request: FUSE leaves that to FLUSH, and
  the FLUSH came before the grant. It names the owner and the handle, which the duplicate shares, so it looks like a close of
  the duplicate, after which the waiter must get its lock.
- **Fix:** `LockWaiters`. During such a FLUSH the mount reads the waiter's descriptor from `/proc`. If that is closed, the wait
  ends with EBADF instead of a grant. No lock is ever dropped on a guess, which could give it two holders.
- **Cost:** such a FLUSH reads `/proc` on a worker thread.
- **Open:** the mount cannot inspect the waiter; the number already leads to a file again, as after `dup2`; or the close overtakes
  the waiter's request. `/proc` does not say which open file a call holds.
- **Tests:** `test_closed_lock_waiter.py`. Its case with `dup2` is the expected failure.
