# `export` ignored errors at `close`

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** An export to a write-back mount without stores succeeded, with empty files.

**Cause.** It ignored the result of `close`, and FUSE ignores `syncfs`.

**Fix.** It checks `close`, and calls `fsync` unless the file system is ext4, XFS, Btrfs or tmpfs.

**Cost.** One `fsync` per file on other file systems.

**Test.** `test_export_reports_error_of_close` in `tests/integration/test_transfer_fidelity.py`.
