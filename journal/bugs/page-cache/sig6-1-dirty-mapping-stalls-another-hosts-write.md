# A dirty mapped page stalled another host's write, and the mapping stayed stale

- **Found by:** an independent model-run test of the mount.
- **Symptom:** host A has one dirty mapped page, and host B writes to another page through an `O_RDWR` descriptor. The write
  took 0.5 s, and about half of A's loads after its return had the old byte. Writes to other files waited too.
- **Cause:** B's write waits for A's refresh, whose drop writes the dirty page back. That write waits for B's refresh. B
  acknowledged at once, but the hosts' gateway passed acknowledgements on in order, so only `kRefreshTimeout` ended the cycle.
- **Fix:** a revocation that completes before an earlier one is acknowledged by itself.
- **Cost:** two added fields in `LeaseSync`, and one more message for each such revocation.
- **Open:** if both hosts have dirty pages of the file, each refresh waits for the other's, whatever the order. A page write
  could skip its wait for watchers, but `msync` would then return before their mappings have the store. That was not attempted.
- **Tests:** `LeaseTest.UnreachableClientDelaysNoChangeOfAnotherClientsKey` and
  `test_another_hosts_write_reaches_a_dirty_mapping_before_it_returns`, whose case with two dirty hosts is expected to fail.

**Closed in 0.5.** Direct handles refuse `MAP_SHARED`, so this mechanism and its tests are gone: see [shared mappings](../../shared-mappings.md).
