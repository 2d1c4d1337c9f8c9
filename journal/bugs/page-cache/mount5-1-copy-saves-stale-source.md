# `copy_file_range` into a mapped page saved old source bytes

**Found by** an independent model-run test of live mounts: 90 of 100 copies on a polling mount. A regression of the fix of client4-1.

**Cause.** After EOPNOTSUPP the kernel splices the source from its page cache, which can lack another host's write (KB12).

**Fix.** Before either EOPNOTSUPP, the mount fetches the source's attributes, and updates the kernel's pages and size if they differ.
An unconditional update was tried first: after another host's truncation, it kept the repetition of a refused short read from
being recognized, and the copy failed with EINTR forever.

**Cost.** One more round trip for such a copy, unless the source is leased. Like `sendfile`, it can get EINTR after another host's
truncation of its source (KB43).

**Left, as part of KB12.** By the source, a copy to another volume or mount is such a splice too, as in 0.3.

**Tests.** `test_copy_into_a_mapped_page_has_another_hosts_write` and
`test_copy_into_a_mapped_page_ends_after_another_host_has_shortened_its_source`.
