# An old meta disk and an unreachable server lost a write

- **Found by:** an earlier review; an independent model-run test of the known issues reproduced it.
- **Symptom:** One server returned with an old disk while the other holder of a commit and its gateway were down. Reads
  returned the old content.
- **Cause:** Rule 4 of [the recovery](disk-rollback.md) accepted any majority of the witnesses, but only the gateway
  knew of the last second's commits.
- **Fix:** In a shard, rule 4 also needs an answer from every gateway. Exempting gateways that the topology calls down
  was rejected, because the old disk has an old topology too. The removal of a gateway
  ended that wait, so `node remove` refuses a gateway while a shard has no leader, unless forced.
- **Cost:** With one meta server down, another restarted and any gateway down, the shard waits for an operator.
- **Test:** `test_old_meta_disk_waits_for_the_gateway_of_the_last_commit`.
- **Open:** A gateway that crashes within 100 ms of the commit forgets it. An attempt made each gateway worker write its
  commit points to the page cache before the acknowledgement, for at most 50 ms. It closed the case of a killed process,
  though not of a power loss. It was withdrawn, because with it the slowest read of `FourReadersShareTheLinkWithoutStalls`
  took 8.5 s, above that test's limit of 8 s, and the cause was not found.
  `test_old_meta_disk_loses_no_write_after_a_crash_of_its_gateway` is the expected failure.
