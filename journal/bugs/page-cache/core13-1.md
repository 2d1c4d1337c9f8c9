# core13-1: an io_uring read was torn by a plain overwrite

It was found by an independent model-run test. With 256 pages per request, a read of 1 MiB into an unaligned buffer returned
1,048,560 old bytes and 16 new ones, about once per write.

The mount refused the second part with EINTR and expected a short read. But io_uring requests the rest of a short read of a regular file
itself (`__io_read` in `io_uring/rw.c`), and that request counted as a new call. An error of that request ends the call with the earlier bytes.

So each refusal is now recorded by handle and offset, and the repetition is refused too, unless the caller is known to be in `io_submit` or at the
start of a visible call. Kernels that leave the repetition to a worker thread are covered by refusing each other thread once; that part is reasoned.

| Option that lost | Why |
|---|---|
| Keep the refused sequence of the thread | Another read of the same ring replaces it before the repetition. |
| Refuse until the caller reads elsewhere | A program that repeats after EINTR would never get on. |
| Answer the continuation from bytes that were read with the first part | Stale for a new call, which looks the same. |

Cost: a hidden reader that continues after a refusal can get one more EINTR.

Test: `test_io_uring_reads_are_not_torn`.
