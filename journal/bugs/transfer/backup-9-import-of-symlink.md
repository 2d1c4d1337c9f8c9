# `import` of a symlink replaced a file of another name

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** `latest.exr` was stored as `beauty.exr`, the name of its target.

**Cause.** The name was taken after resolving the path.

**Fix.** It is taken from the argument.

**Cost.** None.

**Test.** `test_import_of_symlink_uses_the_given_name` in `tests/integration/test_transfer_fidelity.py`.
