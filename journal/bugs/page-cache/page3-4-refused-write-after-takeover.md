# After a takeover from 0.3, the first asynchronous write failed with EINTR

An independent model-run test of the page cache found it with one host and no fault. The fix of KB2 had caused it.

Release 0.3 retains no sizes, so its successor took every offset for that of a possible `RWF_APPEND`, and refused the write.
Reading the kernel's size at the start is not enough: a call in progress may have taken its offset from an earlier size.

The kernel lets an asynchronous call return before its reply only if it ends within the kernel's size. So while the sizes are
unknown, a write goes ahead if its thread's stack shows that the call has returned. That also covers inherited requests. The
kernel reads its size twice, a few instructions apart; an append would pass this test only if another host's growth reached the
kernel exactly between them, during a file's first write after such a takeover.

Still open: only root reads stacks, and on Linux 6.12 (not on 7.3) a write without `O_DIRECT` blocks like an append. Such a write
is refused once per file, after 0.1 to 1 s of inspection, and its repetition succeeds.

An attempt without stacks admitted every such write whose offset differed from the kernel's size. It lost data, and was undone: an
append waited for a page of its buffer while another host appended and the mount was taken over, and then overwrote that host's record.
Taking each file's inode lock at the start would exclude such calls. That was not built, because the mount would have to open its own files.

Tests: `test_asynchronous_overwrite_succeeds_after_a_takeover` (expected to fail for a hidden caller) and
`test_asynchronous_append_overwrites_nothing_after_a_takeover` in `check_mixed_releases.py`.
Only `make test-upgrade` runs them.

**Closed in 0.5** ([old versions](../../old-versions.md)). A mount of 0.3 is no longer taken over, and the inference and its tests are deleted.
