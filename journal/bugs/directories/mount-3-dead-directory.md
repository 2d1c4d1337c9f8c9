# A directory that exists stayed empty on one host

Found by an independent model-run test of mounts, and one of backups: after `rm -r` and a revert, or an `rmdir` that raced
with a rename.

Cause: The kernel marks the inode that it has removed as dead, and reused it for a lookup with the same node id and
generation.

Fix: `RemovedDirectories` raises the generation of that node, also across restarts. A descriptor of the dead inode then gives
EIO. A second node id was rejected, because notifications would miss it. A successor that has not seen the removal's lookup
looks the name up itself. Kernels before Linux 5.14 ignore a new generation of a cached inode, so only there the directory does get a second node id. The last test imitates that.

Tests: `test_reverted_directory_has_its_files`, `test_reverted_directory_has_its_files_after_a_restart_during_its_removal` and
`test_reverted_directory_has_its_files_after_a_restart_before_its_removal`.
