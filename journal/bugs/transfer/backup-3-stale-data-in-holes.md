# A mirror returned a deleted version's bytes in holes

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** A sparse file was filled, read on the mirror, deleted, and restored by a revert. Its holes read as the old
data.

**Cause.** The inode was created again with map versions of zero, which confirmed a gateway's cached map of its earlier
incarnation.

**Fix.** A created or relinked inode gets the current version as its map and unmap version.

**Cost.** None. It needs feature version 4.

**Test.** `test_holes_of_restored_file_read_as_zeros` in `tests/integration/test_mirror_fidelity.py`.
