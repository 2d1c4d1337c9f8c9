# `RWF_NOAPPEND` at an outdated size appended

Found by an independent model-run test of live mounts.

Cause: A write on an `O_APPEND` handle was inspected only if its offset differed from the kernel's size. After another host's
append, that size is an offset inside the file.

Fix: Every write on such a handle is inspected. A conditional commit would have doubled the commits of contended appends.

Cost: One read of `/proc` per append.

Test: `test_noappend_flag_holds_at_the_size_before_another_hosts_append`.

Still open for a call that is not visible: no field of a WRITE has the flags of its call (`test_noappend_flag_of_a_hidden_call_holds`).

In Linux 6.12, `fuse_write_flags` adds only the synchronization flags of a call to those of its handle (`fs/fuse/file.c:1103`). An offset that is not the
kernel's size would prove the flag, but one that is has the same request as an append.
