# read10-2: an `mmap` deadlocked with 1,024 asynchronous reads without `O_DIRECT`

- **Found by:** an independent model-run test of reads. The fixes of mount-1 and client9-4 had caused it.
- **Symptom:** an `mmap` of 16 dirty pages, which takes 0.2 s on 0.3, did not end in 16 s.
- **Cause:** the reads' buffer searches waited for the `mmap`, for up to 120 s, and filled the kernel's background queue, which its writes need.
  Only reads with `O_DIRECT` had a shorter timeout.
- **Fix:** once 128 reads wait, a thread's additional searches get 5 s. If its oldest has lasted that long, they are refused at once.
- **Cost:** that `mmap` still takes about 5 s, and the asynchronous reads get EINTR meanwhile.
- **Not changed (from the code, not reproduced):** 1,024 threads with one asynchronous read each, without `O_DIRECT`, still wait for 120 s.
- **Test:** `test_mmap_ends_although_asynchronous_reads_fill_the_background_queue`.
