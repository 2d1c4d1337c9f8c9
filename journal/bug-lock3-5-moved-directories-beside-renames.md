# Nested moved directories give ESTALE, and gave EIO, beside unrelated renames

Found by an independent model-run test of the mount's recent fixes.

Cause of EIO: Each rename of any directory changed the generation of every alias node. The next reply with that alias made the
kernel mark the inode as bad while it was in use.

Fix: Renames are counted by inode id, in 1,024 counters. An exchange, or a rename of a directory that shares the counter, still
changes the generation. Test: `test_moved_directory_stays_open_after_unrelated_rename`.

Open: ESTALE. Probable cause: a directory gets its alias only after its own move has failed, and the kernel repeats a call once,
so two moved directories can use both attempts. No fix was tried. Expected failure:
`test_nested_moved_directories_work_beside_unrelated_renames`.
