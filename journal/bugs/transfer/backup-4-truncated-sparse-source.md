# `import` stored zeros for a truncated sparse source

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** The previous copy was replaced by zeros with the old size and time.

**Cause.** Only a read checked for changes, and the truncated file had no data to read.

**Fix.** Each search for data checks too. The check now includes the change time.

**Cost.** A `chmod` or a new link of a source file during its copy is an error as well.

**Test.** `test_truncation_of_sparse_source_keeps_the_previous_copy` in `tests/integration/test_transfer_fidelity.py`.
