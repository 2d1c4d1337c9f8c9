# truncation-zeros: `sendfile` copied zeros from a file that this host truncates and rewrites

- **Symptom:** `test_copies_of_a_file_that_this_host_truncates_have_no_zeros` saw 4 to 69 copies with zeros in 5 of 96 runs, at a load of about
  150 on 32 vCPUs. 0.4 failed none of 96.
- **Cause:** A short read waits until the kernel has applied a truncation's reply, which `ThreadProgress` infers from 250 µs of the truncating thread's
  CPU time, or from its sleep. That inference was wrong. A trace caught two bursts in about 75,000 rewrites: the read was accepted 3 ms after the reply,
  and copies had the old size and only zeros until the writer returned, about 10 ms later. The trace does not show which of the two signs misled.
  The likely one is CPU time that is charged while the hypervisor has descheduled the vCPU; busy loops and priorities inside the machine gave no failure.
- **Why not in 0.4:** Not measured. It has the same inference, but kept the pages across its own commits, so fewer reads met a truncation.
- **Fix:** The first short read after this host's truncation reads the kernel's size through the reader's descriptor, and waits until that has fallen.
  It costs one search of that reader's descriptors for each truncation.
- **Also fixed:** `wchan` is `0` for a sleeping thread that the scheduler has left on its run queue: 115 of 5,583 samples beside three busy loops. A writer
  that waited for a page then counted as finished. An unnamed uninterruptible sleep, and one that ends during the inspection, now count as waits for a page.
- **The inference itself:** [cpu-time-inference](cpu-time-inference.md).
- **Wrong guesses:**
  - That the search for preempted splices missed a process that it took for idle.
  - That a splice which resumes after a truncation leaves a page that iomap has filled with zeros, without a request. With the splice held by a real-time
    loop, such a page did appear, but Linux 7.3 did not mark it up to date. A second drop before each growth was built, and discarded.
- **Tests:** `ShortReadWaitsForATruncationWhoseThreadOnlySeemsToHaveRun`, `ShortReadIsRefusedWhileAWriterMayWaitForItsPage`.
