# Nested moved directories give ESTALE, and gave EIO, beside unrelated renames

Found by an independent model-run test of the mount's recent fixes.

Cause of EIO: Each rename of any directory changed the generation of every alias node. The next reply with that alias made the
kernel mark the inode as bad while it was in use.

Fix: Renames are counted by inode id, in 1,024 counters. An exchange, or a rename of a directory that shares the counter, still
changes the generation. Test: `test_moved_directory_stays_open_after_unrelated_rename`.

Cause of ESTALE: The mount remembered only a thread's last lookup, and forgot that the usual node stays behind when a rename moves an alias, or when it
is looked up below one. An alias below another node of its parent had to move too. An exchange within one directory erased all records.

Fix: Lookups are remembered by thread and directory until the thread uses the directory. The generation of an alias depends on its parent's node. After a
failed move, that thread gets aliases while the host keeps renaming. Without that last rule, 7 of 9 runs still failed, one with EIO.

Cost: Aliases are more frequent, and `getcwd` fails in one once it has been replaced.

Tests: `test_nested_moved_directories_work_beside_unrelated_renames`, `test_moved_directory_stays_open_after_an_exchange_within_one_directory`.
