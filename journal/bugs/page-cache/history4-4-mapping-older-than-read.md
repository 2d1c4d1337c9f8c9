# A mapping was older than the same thread's preceding read

**Found by** an independent model-run test of recorded histories, in 2 to 10% of the loads beside another host's writes.

**Cause.** A read can see a commit before the revocation for it has arrived.

**Fix.** If the file has cached pages and no writable handle, the mount fetches its version after the read, and drops older pages
before the reply.

With a writable handle, a new version may be the host's own. So the read compares its bytes with the pages' baselines instead, and
drops its range if a page that differs is cached.

**Cost.** One more round trip for the former, unless the file is leased. The latter waits for page reads of its range.

**Test.** `test_mapping_is_not_older_than_an_earlier_read`.
