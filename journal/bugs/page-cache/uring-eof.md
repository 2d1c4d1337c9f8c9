# uring-eof: an io_uring read past the end of a file is torn by a longer overwrite

**Found by** reading, during the fix of [core13-1](core13-1.md), and then reproduced. It is open.

**Shows as** the old bytes up to the old size, followed by the rest of the new version. One host read 32 KiB while another made 59 writes at offset 0, each longer than the last:

| Kernel | READ requests for one call on an idle file | Torn reads by io_uring | By AIO |
|---|---|---|---|
| 6.1 | 2 | 54 of 547 | 0 of 729 |
| 6.12 | 2 | 41 of 327 | 0 of 330 |
| 7.3, with 765 writes | 1 | 0 of 8,621 | 0 of 7,012 |

**Cause.** io_uring requests the rest of a short read within the same call. `SplitReads::Read` takes a short reply for the end of its call, so that request is read afresh.
A pure append is harmless, because both parts then belong to the later version.

**Fix.** None was built. The plan: remember each short reply by handle and end offset, with its checksum. If a request at that offset then finds data, and its call is not visible,
verify the earlier bytes as `ReadAndVerify` does, and otherwise fail with EINTR, which ends the call with those bytes. That adds a checksum and a cache entry to nearly every read of a small file,
and a new EINTR for hidden readers, so it needs measurements. An empty reply instead would be a false end of file for a new call.

**Test.** The expected failure is `test_io_uring_read_past_the_end_is_not_torn_by_a_longer_overwrite`.
