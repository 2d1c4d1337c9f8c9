# Paths below a moved directory gave ESTALE beside other renames

Found by an independent model-run test of recorded histories.

Cause: The kernel only tries the rename lock to move its entry, and repeats a call once.

Fix: The repeated lookup, and those below it, get the alias node, which needs no move. Without the caller's stack, a second lookup before any use of the
directory gets it too, but only within 2 s of a rename between directories: it could be a revalidation, which an alias would fail.

The test below got ESTALE once in about 63 runs on a loaded machine. That run left no evidence. The code had two such causes: the stack of a caller that is
still on a CPU is empty, and the second lookup had to follow within 2 s. The rule above covers the first, and the limit is now 60 s.

Still open without the stack if the rename lock is held only by renames that end at their lookups, or by the first one for 2 s. Neither has sent a RENAME.

Tests: `test_paths_below_moved_directory_work_beside_other_renames`, `test_paths_below_moved_directory_work_without_the_stack_of_their_caller`, and
`test_uninspectable_caller_finds_moved_directory_beside_other_renames`, which is an expected failure for an absent name.

Also open: `do_mkdirat` does not repeat a call whose lookup gave ESTALE. So `mkdir` of an existing directory gets that instead of EEXIST if its
move fails. The expected failure is `test_mkdir_finds_moved_directory_beside_unrelated_renames`.
