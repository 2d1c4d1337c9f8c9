# disk5-3: a meta server did not restart after another program had filled its disk

**Found by** an independent model-run test of full disks.

**Showed as** `cannot start meta-2: ... No space left on device`, if the other servers had accepted writes meanwhile.

**Cause.** The running follower deleted its reserve at the first ENOSPC, and used that space for its log. Startup had nothing to delete.

**Fix.** A second file of 1 MiB, `raft/reserve-startup`, is deleted only if opening a group fails with ENOSPC.

A second restart still failed, because the file returned only when the disk had ample space. It is now written again as soon as the group
is open. If another program takes that space first, the server stays up, reports the groups that it cannot open, and opens them
once there is room. Only the catalog's group had made that error fatal.

**Cost.** 1 MiB on each meta server. A group that cannot be opened serves no reads on that server.

**Test.** `test_meta_server_restarts_after_it_has_consumed_its_reserve`.
