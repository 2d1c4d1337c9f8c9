# A dirty mapped page stalls another host's write, and the mapping stays stale

- **Found by:** an independent model-run test of the mount.
- **Symptom:** host A has one dirty mapped page, and host B writes to another page through an `O_RDWR` descriptor. The write
  takes 0.5 s, and about half of A's loads after its return have the old byte. In 0.3 it takes 6 ms, and the mapping is always stale.
- **Likely cause,** by reading and because `O_WRONLY` avoids it: B's write waits for A's refresh, whose drop writes the dirty page
  back. That write waits for B's refresh, which waits for B's own write. Only `kRefreshTimeout` ends the cycle.
- **Open,** and not attempted in code. A page write during a drop could skip the wait for other watchers, but `msync` would then
  return before their mappings have the store.
- **Test:** the expected failure `test_another_hosts_write_reaches_a_dirty_mapping_before_it_returns`.
