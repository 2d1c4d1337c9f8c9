# A watch outlived a volume's move, and mappings stayed stale

**Found by** independent model-run tests of the page cache and of recorded histories.

**Showed as** old bytes in a mapping or from `sendfile` for 40 to 200 ms after `volume move`, even after `fstat`, and lost increments
of a locked counter.

**Cause.** Watchers renew their watch while the freeze revokes it, and nothing revoked the new one. The target shard knew no
watch, so its changes returned at once.

**Fix.** The source revokes all watches after the freeze. For one lease duration after the arrival, the target holds the replies to
changes of existing inodes, so the old watches end and watchers find it. Refusing those changes instead failed: a write without
failover then met the gateway's new generation too late, and got "fenced".

**Cost.** Such a change, and its gateway's batch of commits, waits until 0.8 s after the arrival.

**Test.** `test_mapping_has_the_first_write_after_a_volume_move`.
