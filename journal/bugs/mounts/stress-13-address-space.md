# stress-13: a mount crashes under `ulimit -v`, and its crash handler loops

**Found by** an independent model-run stress test.

**Showed as** repeated aborts with 1,200 waiting lookups and a limit of 4 GB. Once, the crash handler wrote 9.7 GB of log.

**Cause.** Each request in progress mapped a slot of 4 MiB. Abseil's handler aborts if it cannot map memory, and so entered itself again.

**Fix.** A request of up to 188 KiB maps 192 KiB of its slot, and a larger one about twice its size at most. The file's layout is the same, so takeovers work across releases. Beyond half of
`ulimit -f`, the unmapped rest of a slot holds further slots, which only this release finds in a takeover. A second
SIGABRT ends the process. Pausing the reads of the device was rejected: waiters for a lock could take all slots, and exclude the unlock.

**Remains.** A mount that exhausts its address space still aborts and is restarted. So does one whose requests
exceed about half of `ulimit -f`, which the kernel checks whenever a memfd grows: a request needs memory before the mount can see what it is. Free slots may keep
64 MiB.

In 2 of over 120 runs of the original case with this fix, it had no result at its timeout, of 100 s and of 30 s. The load
average was above 100. In the second, the mount had logged nothing and used 441 MB of address space. No run with diagnostics repeated it,
nor did 50 runs with the size classes, at load averages above 150.

**Tests.** `test_small_requests_need_little_address_space`, `test_crash_handler_ends_without_address_space`,
`test_mount_survives_many_writes_under_an_address_space_limit`, `test_mount_survives_many_writes_under_a_file_size_limit`,
`test_successor_completes_the_writes_in_split_request_slots`.

**Expected failure.** `test_mount_survives_writes_that_exceed_its_file_size_limit`.
