# A repeated copy skipped a changed file of equal size and time

**Found by.** It was a documented limit.

**Symptom.** Both commands succeeded, and left the old content.

**Cause.** Only metadata was compared.

**Fix.** Files with equal metadata are compared by content. Comparing only if the source's change time is the newer one
was rejected: it misses an older snapshot, another source tree and a changed target, and depends on two clocks.

**Cost.** A repeated copy reads both sides in full. `--trust-times` gives the former speed.

**Test.** `test_repeated_copy_compares_content` in `tests/integration/test_transfer_fidelity.py`.
