# client9-3: a copy that `ulimit -f` cut short had no mark

**Found by** an independent model-run test of the clients.

**Showed as** a release with 102,400 of a copy's 300,000 bytes, although `cp` had failed.

**Cause.** The kernel shortens a `copy_file_range` at the limit as it does a write, but only writes were compared with the limit.

**Fix.** A copy that ends at its caller's limit marks its target too. That costs one `prlimit` per copy.

**Test.** `test_copy_that_the_file_size_limit_shortens_marks_the_file`.
