# The closes of a writer that had survived a signal stalled page faults

- **Found by:** an independent model-run test of the mount.
- **Symptom:** after such a writer had closed 1,100 files, a page fault in another file took 1.7 s.
- **Cause:** each RELEASE waited up to 5 s for the writer's exit, and together they filled the kernel's 1,024 background
  requests. Each also read `/proc` every 10 ms.
- **Fix:** beyond 256 unanswered RELEASEs the mount replies first and waits afterwards. The polls back off to 500 ms.
- **Cost:** a takeover during that wait marks those further files, as a restart marks all of them.
- **Test:** `test_closes_of_a_signaled_writer_do_not_stall_page_faults`,
  `test_restart_of_the_mount_ends_the_handles_of_answered_releases`.
