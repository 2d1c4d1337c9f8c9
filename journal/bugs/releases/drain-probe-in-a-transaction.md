# A mount's probe of a drain counted as part of a transaction

**Found by** six tests of `test_drain_waits.py`, before the release of transactions.

**Showed as** a directory that could not be read while a call in it waited for a publish.

**Cause.** A mount detects a drain by a creation in the directory `INT64_MAX`. Transactions put their tag into the upper bits of an
inode id, and a drain admits their mutations. So the probe was never deferred, and the repeated call waited with the directory's lock.

**A wrong guess.** The failures first appeared in a run under load, just after the tests' set-up had changed. They were deterministic.

**Fix.** The shard knows the value as `kDrainProbeDirectory`. An id without a tag would not have helped hosts of 0.4.
