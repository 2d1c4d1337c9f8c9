# core9-2: one nearly full meta disk and a reboot purge deleted snapshots, also small ones

**Found by** an independent model-run test of the core.

**Showed as** the loss of two deleted snapshots, one of them with two records of its own, after one meta server had been stopped for 24 s
while another's disk was nearly full.

**Cause.** The purge used the condition for refusing writes, which counts a silent server as full. And the minimum of 4 MiB applied to
the sum of a volume's deleted snapshots, so a large one exposed all the others.

**Fix.** The purge requires recent reports of low space from a quorum. The minimum applies to each snapshot, and counts its records
that no kept snapshot has.

**Cost.** While one server is down and another is full, writes get ENOSPC and deleted snapshots stay. So do many small deleted snapshots
on full meta disks. `rowan snapshot purge` frees them.

**Tests.** `test_one_full_meta_disk_and_one_stopped_server_purge_no_snapshot`,
`test_full_meta_disks_keep_a_deleted_snapshot_that_has_few_records` and `SilentMemberHasNotReportedLowSpace`.
