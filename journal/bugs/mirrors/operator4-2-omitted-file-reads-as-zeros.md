# A mirror's omitted file read as zeros after a switch back

**Found by** an independent model-run test of the operator's tools.

**Showed as** after a failover, a failback and a `chmod` at the source, a file whose data the mirror lacked was readable,
unmarked and all zeros.

**Cause.** Each change of an inode clears its flag `lacks_data`, and the end of the round sets it again from the mirror's list of
omitted files. A resync began with an empty list.

**Fix.** A revert adds each flagged inode that it restores to the list, and a resync keeps the entries whose inodes are still
flagged. The next update copies those files whole. Adding them only when they change was considered, but leaves unchanged ones
unreadable while `mirror` succeeds.

**Test.** `test_omitted_file_gets_its_data_after_a_failover_and_a_switch_back`.
