# RWF_APPEND wrote at a stale size

An independent model-run test of the mount found it after another host's truncation or sparse extension.

A write at the kernel's size was conditional on replacing no data, which also holds in a hole and beyond the end.

It is now conditional on the size (`WriteData::expected_size`). After a conflict a visible call is examined, and a hidden one
gets EINTR once the kernel has the true size. Before feature version 4 the call is examined first, and a hidden one costs a
validation. The parts of one large asynchronous write are in bug-operator7-1.

Tests: `test_append_flag_follows_another_hosts_truncation` and `test_large_asynchronous_write_at_the_end_is_not_refused` in
`test_mount_kernel_state.py`.
