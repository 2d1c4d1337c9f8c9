# read10-4: one process's long `mmap` blocked other processes' reads into their mappings

- **Found by:** an independent model-run test of reads. The fix of mount-1 had caused it.
- **Symptom:** while 32 threads of a process read into its mapping during its `mmap`, another process's such read waited for that `mmap`.
- **Cause:** a store into the buffer waits for the process's `mmap_lock`, and those stores had all 8 slots of the mount.
- **Fix:** one process gets 4 of them.
- **Cost:** at most 4 of a process's reads into mappings are stored at a time. Not measured.
- **Open:** two such processes still take all slots. A blocked store cannot be cancelled, and the workers are limited. Nothing else was tried.
- **Test:** `test_mmap_delays_no_other_process_read_into_a_mapping`, whose second case is the expected failure.

**Closed in 0.5.** Direct handles refuse `MAP_SHARED`, so this mechanism and its tests are gone: see [shared mappings](../../shared-mappings.md).
