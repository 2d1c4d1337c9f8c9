# read10-3: a synchronous `O_DIRECT` read got EINTR beside a long `mmap`

- **Found by:** an independent model-run test of reads. The fix of mount-1 had caused it.
- **Symptom:** on Linux 7.3 too, a `preadv` failed after 5 s, and so did any read if the `mmap` had `MAP_FIXED`.
- **Cause:** the buffer search waited for the `mmap`, and each read with `O_DIRECT` had the timeout of an asynchronous one.
- **Fix:** a thread's only waiting read gets 120 s, unless it has `O_DIRECT` and 128 other threads are waiting. A read with `O_DIRECT` whose
  buffer is unknown after 5 s is still refused, but only when its search ends.
- **Open:** beyond those 128 threads the timeout stays, because their reads may be asynchronous. The README lists that as client9-4.
- **Test:** `test_synchronous_direct_reads_beside_an_mmap_give_no_eintr`, whose second case is the expected failure.
