# Paths below a moved directory gave ESTALE beside other renames

Found by an independent model-run test of recorded histories.

Cause: The kernel only tries the rename lock to move its entry, and repeats a call once.

Fix: The repeated lookup, and those below it, get the alias node, which needs no move. It needs a mount made by root.

Test: `test_paths_below_moved_directory_work_beside_other_renames`.

Expected failure: `test_uninspectable_caller_finds_moved_directory_beside_other_renames`.
