# A read into a mapping was lost beside a write to other bytes of its page

**Found by** an independent model-run test of the clients, with one mount (also in 0.3). It is a variant of mount-1.

**Cause.** `fuse_direct_io` drops the pages of a write's range before the request and after the reply, also pinned ones.
`PinnedPages` knew only the mount's own drop between them.

**Fix.** Both count as drops, the second until the writer has applied the reply. With the first alone, 1 of 10 reads was still lost;
with both, none of 60. A read that is answered between the kernel's first drop and the write's arrival needed the last fix of bug-mount-1.

**Test.** `test_read_into_a_mapping_is_saved_beside_a_write_to_its_page`.
