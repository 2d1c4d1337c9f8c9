# A directory got an alias although no move had failed

- **Found by:** an independent model-run test of the earlier fixes of marks, drains and moved directories.
- **Symptom:** after a remote rename, `getcwd` gave ENOENT, and after a further move a descriptor gave EIO.
- **Cause:** two first lookups of a thread counted as a failed move, also with different names or a revalidation between them.
  A thread that kept renaming then got aliases without end.
- **Fix:** the names must match, and a revalidation of the usual node confirms the move. A lookup that needs no known move counts only
  while the host renames, and a mutation ends the repetition unless another thread renames. Without that exception,
  `test_nested_moved_directories_work_beside_unrelated_renames` got ESTALE in 9 of 20 runs.
- **Second cause:** these rules still left EIO in 32 of 5,220 calls of hidden callers in a model test. All aliases of a directory had
  one node id, and the kernel fails an inode whose id returns with another generation. Now each generation has the next of 1,024 ids.
- **Cost:** after a return to an earlier release without a remount, a directory that is held as such an alias must be opened again.
- **Limit:** an inode id of 2^34 or more leaves no bits for that number, so its aliases still share one node id. The expected
  failure is `NodeMapTest.SuccessiveAliasesOfALargeInodeIdHaveDifferentNodeIds`.
- **Open:** `getcwd` fails in an alias once a lookup has replaced its entry. Keeping the alias would leave the usual node, and the
  mounts and working directories below it, at the old path. The expected failure is
  `test_working_directory_that_was_entered_as_an_alias_keeps_its_path`.
- **Tests:** `test_working_directory_stays_usable_after_a_remote_rename_within_its_parent`,
  `test_directory_stays_open_when_it_gets_a_second_alias`.
