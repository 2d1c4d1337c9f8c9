# A mapping was older than the same thread's preceding read

**Found by** an independent model-run test of recorded histories, in 2 to 10% of the loads beside another host's writes.

**Cause.** A read can see a commit before the revocation for it has arrived.

**Fix.** If the file has cached pages and no writable handle, the mount fetches its version after the read, and drops older pages
before the reply.

**Cost.** One more round trip for such a read, unless the file is leased.

**Open.** With a writable handle, a new version may be the host's own: an answer does not say whose it is. Dropping for each would
bring page3-2 and page3-3 to every mount that mixes `pwrite`, `pread` and a mapping.

**Test.** `test_mapping_is_not_older_than_an_earlier_read`, which is expected to fail for a writable handle.
