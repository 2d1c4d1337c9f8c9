# Two hosts won one rename, for callers in another PID namespace

Found by earlier tests; an independent model-run test reproduced it.

Cause: The kernel ends a rename without a request if both lookups find one inode. The mount paired those lookups by thread
id.

Fix: Without a thread id, a lookup that finds an inode within 2 s of its lookup under a name that is now gone gets ESTALE, so
that the kernel repeats the call once. The repetition is the cost. A cached target needs a second refusal, which the next check of its directory cancels. That also holds
with `--kernel-cache`, because a refusal drops the directory's cached attributes.

Still open if another hidden caller checks the directory between the two. Its requests equal those of the repeated call, which must not be refused.

Tests: `OnlyOneOfTwoEqualRenamesSucceeds`, again for all kinds of caller, in `simulation_test`, and
`test_only_one_hidden_caller_renames_a_name_to_a_cached_target`, which is an expected failure with other callers.
