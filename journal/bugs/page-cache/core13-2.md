# core13-2: a split AIO read was torn by a large commit

It was found by an independent model-run test. With 256 pages per request, a read of 1 MiB had both versions of a file
that a transaction of 3,000 files had overwritten.

`SplitReads` took a content version at or below the host's floor at the first part for "unchanged". A merge assigns versions in its early entries, and
the floor passes them before the last entry makes them visible.

It now requires the file's version to equal one that was seen before the earlier parts were read or verified. If none is known, it reads them
again and compares checksums.

Cost, on such kernels only: a hidden reader of an unleased file reads its first part twice, once per run of consecutive reads.

Test: `test_asynchronous_reads_are_not_torn_by_a_large_commit`.
