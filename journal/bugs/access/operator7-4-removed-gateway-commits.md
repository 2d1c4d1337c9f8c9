# A removed gateway went on acknowledging writes

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After `node remove` from a machine that could not stop the process, hosts stayed on that gateway. With the
  faults of KB3, one of their writes was lost.
- **Cause:** Shards dropped the gateway from their witnesses at once, but neither they nor the gateway looked at its state.
- **Fix:** A gateway or site that finds itself removed serves no host, and only lists the other servers. A shard refuses
  the commits of a removed node, which may not have heard of its removal.
- **Cost:** A host with `--no-failover` on a removed gateway gets EIO.
- **Test:** `test_removed_gateway_that_still_runs_acknowledges_no_write`.
