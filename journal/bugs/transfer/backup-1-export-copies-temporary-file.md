# `export` put another file's bytes under a real name

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** The volume had an import's temporary file. The export copied it over its own temporary file of the same
name.

**Cause.** A temporary name depended only on the final name.

**Fix.** A temporary name now contains a random id of its run. An export also checks that a name still has its inode
before it sets the metadata, and a failed copy removes only its own file. A temporary name in the source is copied like
any entry; skipping it would have made the copy inexact.

**Cost.** None.

**Test.** `test_temporary_file_in_the_source_is_an_ordinary_entry` in `tests/integration/test_transfer_fidelity.py`.
