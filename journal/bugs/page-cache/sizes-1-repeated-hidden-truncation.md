# A second failed asynchronous write extended a shortened file with zeros

`test_failed_asynchronous_write_changes_no_size[hidden]` failed now and then. Without a pause between the failing writes, 82 of 111
rounds left the file at the size that it had before another host's truncation.

A mount that cannot see its callers refuses a truncation to the kernel's size, lowers that size, and takes a repetition for an
`ftruncate`. But the kernel takes no size during the next truncation, so its own request could come again. The first fix waited for a probe
to lower the size, but had to give up after 30 s where no probe reaches the inode, and a write that had noted the size before the
probe could still repeat it. Now the mount raises the kernel's size by one byte while the refused request holds the inode's lock.
That needs no probe, and the kernel's own next request cannot have the refused size.

Cost: where no probe reaches the inode, the kernel's size stays too large until the next `stat`.

Tests: `test_repeated_failed_write_does_not_undo_a_truncation`. `test_repeated_write_beyond_the_quota_does_not_undo_a_truncation`
also passed with the first fix, whereas `test_repeated_failed_write_does_not_undo_a_truncation_that_no_probe_reaches` fails with it.
