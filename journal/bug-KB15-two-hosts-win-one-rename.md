# Two hosts won one rename, for callers in another PID namespace

Found by earlier tests; an independent model-run test reproduced it.

Cause: The kernel ends a rename without a request if both lookups find one inode. The mount paired those lookups by thread
id.

Fix: Without a thread id, a lookup that finds an inode within 2 s of its lookup under a name that is now gone gets ESTALE, so
that the kernel repeats the call once. The repetition is the cost. The second refusal that a cached target needs is left out
with `--kernel-cache`, and is lost if another hidden caller checks the directory in between.

Test: `OnlyOneOfTwoEqualRenamesSucceeds`, again for all kinds of caller, in `simulation_test`.

Expected failure: `test_only_one_hidden_caller_renames_a_name_to_a_cached_target`.
