# core7-5: a store failed its second restart on a full file system

**Found by** an independent model-run test of the core.

**Showed as** `cannot start` with ENOSPC for a manifest, after another program had taken the space of the store's reserve.

**Cause.** Opening the index writes a manifest. The first restart deleted the only reserve, which returned only when there was
ample space.

**Fix.** As soon as its index is open, the store takes back what is left of the reserve, and its inodes.

**Test.** `test_store_restarts_repeatedly_on_a_file_system_that_stays_full`.

**Second fix.** The other program could still take the space while the index was being opened, and each start kept a little of it. A store now opens its
index read-only if there is no room for a manifest, and each checkpoint tries to open it for writing. Until then its changes stay in memory, as on a disk that
fills while it runs. The reserve remains for an index that must be created. `test_store_starts_after_another_program_has_taken_its_reserve` reads from
such a store alone, and sees it recover.
