# `export` created directories with mode 0777

**Found by.** An independent model-run test of access control.

**Symptom.** Any user could replace root's exported tree.

**Cause.** Missing parents got that mode by `chmod`.

**Fix.** They are created under the umask. Likewise, `import` gives missing parents to the importing user, not to the
source's owner.

**Cost.** None.

**Test.** `test_export_creates_parents_under_the_umask` and
`test_import_does_not_give_missing_parents_to_the_owner_of_the_source` in `tests/integration/test_transfer_fidelity.py`.
