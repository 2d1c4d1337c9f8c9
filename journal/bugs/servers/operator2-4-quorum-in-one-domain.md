# Added meta servers put a quorum into one failure domain

- **Found by:** an independent model-run test of the operator's commands.
- **Symptom:** `node add` accepted three of five servers in one domain, and `status --check` succeeded.
- **Cause:** Only a new cell's domains were checked.
- **Fix:** From feature version 4, an addition is refused if one domain would have a majority. `status` reports a domain
  that has half or more, which a replacement within its domain causes until the old server is drained.
- **Cost:** None.
- **Test:** `test_meta_servers_of_a_cell_stay_in_distinct_failure_domains`
