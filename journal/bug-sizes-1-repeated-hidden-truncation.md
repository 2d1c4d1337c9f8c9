# A second failed asynchronous write extended a shortened file with zeros

`test_failed_asynchronous_write_changes_no_size[hidden]` failed now and then. Without a pause between the failing writes, 82 of 111
rounds left the file at the size that it had before another host's truncation.

A mount that cannot see its callers refuses a truncation to the kernel's size, lowers that size, and takes a repetition for an
`ftruncate`. But the kernel takes no size during the next truncation, so its own request could come again. A repetition now commits
only once a probe has lowered the size: 0 of 57 rounds failed.

Cost: an `ftruncate` that is repeated without a pause also delays the probe; it took 0.07 and 0.14 s in two runs. If no probe succeeds
for 30 s without a write request, as on a mount that cannot reach the inode, the truncation is accepted so that such a loop ends. By the
code, a failed write can then still extend the file. A loop of failing writes for 33 s did not.

Test: `test_repeated_failed_write_does_not_undo_a_truncation` in `test_mount_overtaken_replies.py`.
