# After one large write, a thread's later writes were committed in parts

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With requests of 256 pages, as before Linux 6.13, a thread appended 6 MiB and then aligned records of
  2 MiB. Another host's bytes appeared within the records. The same followed `sendfile`, AIO, and a call that
  `RLIMIT_FSIZE` had shortened. A `pwrite` that appends was never one commit.
- **Cause:** After a part that it had not joined, the mount assumed that the next request might continue that call. A call
  with equal parts cannot refute that, so it was not joined either, and renewed the assumption. The offset of an
  appending `pwrite` matched none of its requests.
- **Fix:** A call above 4 MiB, a splice, a submission and a certain last part leave no such assumption. Otherwise it ends
  when the thread's count of write calls (`syscw`) changes. The offset of an append is ignored. Counting the call's bytes
  was rejected: a call can end early without a request, and a wrong count would commit bytes that nobody wrote.
  It also ends when the call's buffer or length changes. From Linux 5.8 on, the count is read without a timeout.
- **Limit:** A call whose buffers cannot be read within 1 s is hidden (KB17). If the system call itself was unknown, so is the next one's start.
  Without `/proc/TID/io`, nothing separates calls with equal arguments and equal parts.
- **Cost:** One more read of `/proc` for each full request that may continue an unjoined call.
- **Tests:** `test_write_is_atomic_after_a_call_that_is_not_joined`, `test_appends_with_an_explicit_offset_are_atomic`, and
  `test_write_is_atomic_without_a_count_of_calls`, which is an expected failure for equal arguments. No test provokes a timeout of the count.
