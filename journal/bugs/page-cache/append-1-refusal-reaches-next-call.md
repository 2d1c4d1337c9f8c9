# A synchronous write got the EINTR of an earlier asynchronous one

- **Found by:** a reading of the fix of operator7-1, which had caused it; a test reproduced it.
- **Symptom:** after an asynchronous append of 1 MiB or more had been refused, the same thread's `pwrite` at the end of that range
  failed with EINTR too.
- **Cause:** `AppendParts` took it for the next part of the refused call. No request says that it is the last of its call.
- **Fix:** a write is exempt if `/proc` shows a synchronous call that may have its offset. A write that is not visible can still get
  that EINTR once (KB43), because admitting a real later part would put it at a wrong offset.
- **Test:** `test_synchronous_write_after_the_range_of_a_refused_append_succeeds`.
