# `import` renamed another run's partial file into place

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** Of two overlapping imports, the second was killed. The first succeeded with the second's partial file.

**Cause.** Both used one temporary name, and renamed by name.

**Fix.** A temporary name now contains a random id of its run. An export also checks that a name still has its inode
before it sets the metadata, and a failed copy removes only its own file.

**Cost.** Of two runs that replace one file at once, the earlier may fail.

**Test.** `test_run_never_renames_partial_file_of_another` in `tests/integration/test_transfer_fidelity.py`.
