# A user's repeated export failed on a read-only directory

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** It could not set the xattr of an empty directory with mode 0555, or read that of a file with mode 0200.

**Cause.** A directory was made writable only when an entry needed it, and an unreadable xattr failed the lookup.

**Fix.** A directory is always opened before it is finished. A target with an unreadable xattr counts as changed.

**Cost.** Such a file is copied by every run.

**Test.** `test_repeated_unprivileged_export_of_restricted_entries_with_xattrs` in
`tests/integration/test_transfer_fidelity.py`.
