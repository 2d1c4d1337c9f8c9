# size-limit: a file that `ulimit -f` cut short had no mark

**Found by** an independent model-run test of the mount, once. It repeated in 12 of 12 runs of Python.

**Showed as** a partial file that a publish would accept, although its writer had failed with EFBIG.

**Cause.** The kernel shortens the write that crosses `RLIMIT_FSIZE`, and refuses the next one without a request. A program that
ignores SIGXFSZ, as Python does, then closes the file normally.

**Fix.** A write that ends exactly at its caller's limit marks the file `write-failed`. That costs one `prlimit` per write, and also
marks a whole file of exactly that size.

**Still open**, as part of KB16. A call that the kernel refuses whole, such as a truncation beyond the limit, sends no request. The mount
cannot read the limit of a caller outside its PID namespace, or of another user without `CAP_SYS_RESOURCE`.

**Test.** `test_write_that_the_file_size_limit_shortens_marks_the_file`. The expected failure is
`test_truncation_beyond_the_file_size_limit_marks_the_file`.
