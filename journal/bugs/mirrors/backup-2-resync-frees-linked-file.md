# A mirror freed a linked file after a resync

**Found by.** An independent model-run test of backups, mirrors and copies.

**Symptom.** A file was written after its deletion on the old source. After a switch, a revert restored it. The mirror
freed it, and each read took the shard's leader down.

**Cause.** Relinking removed the row of the unlinked inode by its content version, which the write had advanced. So the
row stayed.

**Fix.** `FindUnlinkVersion` verifies the row, and otherwise searches for it. The sweep also drops a row whose inode is
linked, for rows that 0.3 has left.

**Cost.** One scan of the unlinked inodes for such a file. It needs feature version 4.

**Test.** `test_mirror_keeps_restored_file_that_was_written_after_its_deletion` in
`tests/integration/test_mirror_fidelity.py`, and `tests/unit/volume/resync_test.cc`.
