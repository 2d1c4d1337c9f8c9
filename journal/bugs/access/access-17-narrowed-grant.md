# `mount --all` ignored a narrowed grant

An independent model-run test of access control found it. After a refused change, root stayed unsquashed, and a read-only grant
gave EACCES.

**Cause.** Only the mount's own EROFS caused a new attachment.

**Fix.** So does a change that the servers refuse for lack of a permission.

**Cost.** Such a refusal empties the volume's caches once no file is open.

**Test.** `tests/integration/test_grant_changes.py`.
