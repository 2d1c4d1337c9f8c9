# A slow gateway disk delays every write, and nothing reports it

- **Found by:** an independent model-run test of the gateway.
- **Symptom:** With disk writes of up to 120 ms, the median 4 KiB write through that gateway took 132 ms instead of 7 ms. Hosts
  stayed at it, and `status --check` passed. There was no error and no loss.
- **Cause:** Since [the third fix of KB3](kb3-old-meta-disk.md), a commit waits for up to two flushes of under 200 ms each.
  Pings do not include that time, and the node's disk check reports only a stall of 1.5 s.
- **Open:** No fix was attempted in code. A shorter wait would bring back KB3's lost write. A fixed threshold for `status` would
  also fire on healthy disks under load; a fix should compare the flush times of the gateways, as hosts do with round trips.
- **Test:** `test_gateway_with_a_slow_disk_is_bypassed_or_reported`, an expected failure.
