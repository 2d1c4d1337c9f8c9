# client9-2: a directory that was moved onto a cached name gave ESTALE

**Found by** an independent model-run test of the clients.

**Showed as** up to 96 successive ESTALE results of `stat`, beside unrelated renames on that host.

**Cause.** The mount had no record of the directory's parent, after its own rename or a takeover. It took the revalidation of the
old entry for proof that the kernel had the directory there, so no later lookup got an alias.

**Fix.** While the host renames, such a revalidation is recorded as a lookup that may precede a move.

**Test.** `test_directory_that_is_moved_onto_a_cached_name_is_found_beside_unrelated_renames`.
