# core7-5: a store failed its second restart on a full file system

**Found by** an independent model-run test of the core.

**Showed as** `cannot start` with ENOSPC for a manifest, after another program had taken the space of the store's reserve.

**Cause.** Opening the index writes a manifest. The first restart deleted the only reserve, which returned only when there was
ample space.

**Fix.** As soon as its index is open, the store takes back what is left of the reserve, and its inodes.

**Test.** `test_store_restarts_repeatedly_on_a_file_system_that_stays_full`.

**Open.** The other program can take the space while the index is being opened, and each start keeps a little of it. A store without
a reserve cannot start. Serving reads from an index that is opened read-only has not been attempted. The expected failure is
`test_store_starts_after_another_program_has_taken_its_reserve`.
