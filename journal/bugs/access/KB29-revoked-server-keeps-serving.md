# A revoked site or gateway kept serving

- **Found by:** an earlier model-run review; an independent model-run test reproduced it.
- **Symptom:** It served releases and snapshots, also to clients that were revoked later.
- **Cause:** Its topology froze when the catalog refused it, and it took that for a partition.
- **Fix:** A node that a majority of the catalog refuses in the handshake serves no host until a heartbeat succeeds.
  A timeout was rejected: opened releases must stay readable without a catalog.
- **Cost:** An expired certificate of the node, or of most catalog members, has the same effect.
- **Test:** `test_revoked_server_stops_serving_hosts`.
- **What has no fix:** A server that cannot reach the catalog receives the same messages whether or not anything was revoked. If
  nothing was, it must keep opened releases readable for the hosts on its side, for as long as the partition lasts. A maximum age of grants
  would only exchange one promise for the other. [The guarantees](../../../docs/guarantees.md#what-has-no-fix) state it, and
  `test_revoked_site_in_a_partition_stops_serving_a_revoked_host` is its expected failure.
