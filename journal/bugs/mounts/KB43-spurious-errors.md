# Spurious EINTR, ESTALE, EOVERFLOW and ENOSPC (open)

Found by earlier tests. `docs/mounts.md` and `docs/limits.md` list the cases.

Cause: They have separate causes. The kernel sends no request for an `O_PATH` open or a working directory, so nothing keeps
such an inode.

Fix: Only the cases of bug-history-6, bug-mount-8 and bug-client2-2, and `fstat` of an `O_PATH` descriptor after this
host's `unlink`, whose result has the last attributes. After another host's removal, the mount has only older ones.

Test: `test_path_descriptor_outlives_removal`.

In Linux 6.12, `do_dentry_open` returns for `O_PATH` before it calls the file system (`fs/open.c:914`).

`sendfile` got EINTR in 87 of 5,245 calls while another host rewrote its source. `PageCache::MayAcceptShortRead` refuses a short page
that the kernel would pad with zeros up to its outdated size. No fix was attempted.
`test_sendfile_is_not_interrupted_while_another_host_rewrites_the_file` is an expected failure.
