# An old meta disk and an unreachable server lost a write

- **Found by:** an earlier review; an independent model-run test of the known issues reproduced it.
- **Symptom:** One server returned with an old disk while the other holder of a commit and its gateway were down. Reads
  returned the old content.
- **Cause:** Rule 4 of [the recovery](disk-rollback.md) accepted any majority of the witnesses, but only the gateway
  knew of the last second's commits.
- **Fix:** In a shard, rule 4 also needs an answer from every gateway. The catalog keeps the old rule, so `node remove`
  of a lost gateway ends the wait. Exempting gateways that the topology calls down was rejected, because the old disk
  has an old topology too. A gateway that itself restarts within 100 ms of the commit still forgets it; closing that
  needs a flush before each acknowledgement.
- **Cost:** With one meta server down, another restarted and any gateway down, the shard waits for an operator.
- **Test:** `test_old_meta_disk_waits_for_the_gateway_of_the_last_commit`
- **Expected failure:** `test_old_meta_disk_loses_no_write_after_the_removal_of_its_gateway` reads the old content after
  `node remove` of that gateway. The restart within 100 ms has no test.
