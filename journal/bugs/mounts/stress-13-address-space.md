# stress-13: a mount crashes under `ulimit -v`, and its crash handler loops

**Found by** an independent model-run stress test.

**Showed as** repeated aborts with 1,200 waiting lookups and a limit of 4 GB. Once, the crash handler wrote 9.7 GB of log.

**Cause.** Each request in progress mapped a slot of 4 MiB. Abseil's handler aborts if it cannot map memory, and so entered itself again.

**Fix.** A request of up to 188 KiB maps 192 KiB of its slot, and a larger one about twice its size at most. The file's layout is the same, so takeovers work across releases. A second
SIGABRT ends the process. Pausing the reads of the device was rejected: waiters for a lock could take all slots, and exclude the unlock.

A request needs memory before the mount can see what it is, so a mount that reaches `ulimit -f` or `ulimit -v` can only abort.
It therefore raises both at its start, and refuses hard limits below 128 GiB and 3 GiB. Version 0.4 split slots near
`ulimit -f` instead, which only postponed the abort. That code is gone, but a successor still reads such slots.

In 2 of over 120 runs of the original case with this fix, it had no result at its timeout, of 100 s and of 30 s. The load
average was above 100. In the second, the mount had logged nothing and used 441 MB of address space. No run with diagnostics repeated it,
nor did 50 runs with the size classes, at load averages above 150.

**Tests.** `test_small_requests_need_little_address_space`, `test_crash_handler_ends_without_address_space`,
`test_mount_survives_many_writes_under_an_address_space_limit`, `test_mount_raises_its_soft_limits`,
`test_mount_refuses_a_low_hard_limit`.
