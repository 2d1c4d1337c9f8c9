# A rename below two moved directories gets ESTALE beside unrelated renames (open)

- **Found by:** an independent model-run review of the mount's handling of moved directories.
- **Symptom:** Another host moves a directory into one that this host has open, and then moves that one. A rename with one absolute
  path and one through the descriptor gets ESTALE while another thread renames between directories: 8 of 8 runs, and 3 of 8 in 0.3.
- **Cause,** presumed and not traced: the absolute path gets an alias node from `MovedDirectories::NeedsAlias`, while the descriptor
  has the usual node. The moved child is looked up under both, which uses up the kernel's one retry.
- **Not fixed,** and no fix was tried in code. Changes of the rules for aliases have caused regressions before.
- **Test:** the expected failure `test_rename_below_two_moved_directories_succeeds_beside_unrelated_renames`.
