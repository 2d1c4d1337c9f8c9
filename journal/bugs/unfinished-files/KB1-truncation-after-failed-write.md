# A failed asynchronous write changed the file's size

It was a known issue, which an independent model-run test reproduced: half of another host's appends vanished, and a shortened
file grew back with zeros.

After such a write the kernel truncates the file to its cached size, with the request of `ftruncate`. The mount checked the size
and then committed unconditionally, and allowed a growth.

A truncation that may be the kernel's now never commits. The caller's stack identifies it. Without one, it succeeds without a
commit if the file has that size, and otherwise gets EINTR while the kernel is given the true size. A condition in the commit was
not chosen: it would still change the times and end a failure mark. Cost: a hidden `ftruncate` to the present size leaves the
times.

Test: `test_failed_asynchronous_write_changes_no_size` in `test_mount_kernel_state.py`.
