# An earlier mapped store regrew a file that another host had truncated

**Found by** an independent model-run check of recorded histories.

**Showed as** one host stored to a mapping, and another then rewrote the file with 3 bytes. The file had 15,004 bytes.

**Cause.** The kernel wrote the dirty page while it still had the old size, and the mount sent an ordinary write.

**Fix.** From feature version 4 on, a page write has `keeps_size`, and the shard omits its bytes past the end of the file. A
check in the mount would race with the truncation. If the file has grown again by then, the store applies, like any other that is
saved late.

**Test.** `test_earlier_store_does_not_extend_a_file_that_another_host_has_rewritten`.
