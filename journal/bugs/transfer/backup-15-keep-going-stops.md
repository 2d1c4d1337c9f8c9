# `--keep-going` ended at one lost file or large xattr

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** Most intact files were not copied.

**Cause.** Both errors have the codes of an outage and of a full target.

**Fix.** A loss that the stores confirm, and ENOSPC for an xattr, concern one entry. So does an xattr that may not be
read, and a squashed client omits `trusted.` xattrs.

**Cost.** None.

**Test.** `test_keep_going_passes_a_lost_file_and_import_repairs_it`, `test_keep_going_passes_an_xattr_without_room` and
`test_squashed_export_omits_trusted_xattrs` in `tests/integration/test_transfer_fidelity.py`.
