# A slow gateway disk delays every write, and nothing reports it

- **Found by:** an independent model-run test of the gateway.
- **Symptom:** With disk writes of up to 120 ms, the median 4 KiB write through that gateway took 132 ms instead of 7 ms. Hosts
  stayed at it, and `status --check` passed. There was no error and no loss.
- **Cause:** Since [the third fix of KB3](kb3-old-meta-disk.md), a commit waits for up to two flushes of under 200 ms each.
  Pings do not include that time, and the node's disk check reports only a stall of 1.5 s.
- **Fix:** Once a shard has [witnesses](../../old-disks.md), no commit waits for a gateway's disk. That also ends late11-1, the
  40 ms that [a full disk](../space/gate10-6-full-gateway-disk.md) added.
- **Test:** `OldDiskTest.CommitDoesNotWaitForTheDiskOfAGateway` and `test_gateway_with_a_frozen_disk_acknowledges_writes`.
