# A repeated copy kept a hard link that the source had split

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** A write to one name changed the other.

**Cause.** Links were no part of the comparison.

**Fix.** An existing inode stays for at most one inode of the source, and only if it has no more links than that. The
second rule covers names outside the copied tree.

**Cost.** A file that has additional links in the target, as after `cp -al`, is copied again.

**Test.** `test_repeated_copy_follows_changed_hard_links` and `test_import_of_one_name_splits_its_hard_link` in
`tests/integration/test_transfer_fidelity.py`.
