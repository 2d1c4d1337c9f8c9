# A copy restricted a directory only after it had filled it

**Found by.** An independent model-run test of access control.

**Symptom.** Users whom an ACL or a new mode excluded could read the files during the copy.

**Cause.** Permissions were applied last, and an ACL's mask counted as the group's rights until then.

**Fix.** An inode that has or would inherit an ACL, or would inherit another group, is created for its owner alone. An
existing directory first gets the rights that both its old and its new permissions give. Applying the new ones first was
rejected: they may expose old entries.

**Cost.** While a directory with a changed ACL, owner or group is updated, it gives only the rights that everybody has
before and after.

**Test.** `test_acl_of_the_source_holds_during_import` and `test_repeated_copy_restricts_a_directory_before_it_fills_it`
in `tests/integration/test_transfer_fidelity.py`.
