# disk5-3: a meta server did not restart after another program had filled its disk

**Found by** an independent model-run test of full disks.

**Showed as** `cannot start meta-2: ... No space left on device`, if the other servers had accepted writes meanwhile.

**Cause.** The running follower deleted its reserve at the first ENOSPC, and used that space for its log. Startup had nothing to delete.

**Fix.** A second file of 1 MiB, `raft/reserve-startup`, is deleted only if opening a group fails with ENOSPC.

**Still open.** The file is created again only when there is space, so a second restart on a disk that is still full can fail. So can
the first, if the other program keeps writing or has taken all inodes again, and a group that opens first can take the space of the others.
Their common fix, to open a store without writing, has not been attempted.

**Cost.** 1 MiB on each meta server.

**Test.** `test_meta_server_restarts_after_it_has_consumed_its_reserve`, whose case with two restarts is an expected failure.
