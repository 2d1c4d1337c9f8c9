# `import` and `export` failed with 1,024 descriptors

**Found by.** An independent model-run stress test.

**Symptom.** They stopped halfway with EMFILE.

**Cause.** They opened up to 2,048 files and 256 directories whatever the limit.

**Fix.** Both bounds follow RLIMIT_NOFILE.

**Cost.** Less concurrency below a limit of 32,768.

**Test.** `test_copies_fit_a_low_descriptor_limit` in `tests/integration/test_transfer_fidelity.py`.
