# An old meta disk and an unreachable server lost a write

- **Found by:** an earlier review; an independent model-run test of the known issues reproduced it.
- **Symptom:** One server returned with an old disk while the other holder of a commit and its gateway were down. Reads
  returned the old content.
- **Cause:** Rule 4 of [the recovery](../../disk-rollback.md) accepted any majority of the witnesses, but only the gateway
  knew of the last second's commits.
- **Fix:** In a shard, rule 4 also needs an answer from every gateway. Exempting gateways that the topology calls down
  was rejected, because the old disk has an old topology too. The removal of a gateway
  ended that wait, so `node remove` refuses a gateway while a shard has no leader, unless forced.
- **Cost:** With one meta server down, another restarted and any gateway down, the shard waits for an operator.
- **Test:** `test_old_meta_disk_waits_for_the_gateway_of_the_last_commit`.
- **Second fix:** A gateway that crashed within 100 ms of the commit forgot it. Each worker now writes its commit points to
  the page cache before the acknowledgement (`BufferedWitness`), which costs one buffered write per batch, and at most 50 ms
  on a stalled disk. `test_old_meta_disk_loses_no_write_after_a_crash_of_its_gateway` shows it.
  This fix was once withdrawn, because a read of `FourReadersShareTheLinkWithoutStalls` took 8.49 s with it. It had only
  shifted the simulator's random numbers: without the write, 1 of 200 seeds gives the same 8.49 s, and the others at most 7.97 s.
- **Third fix:** A power loss of the gateway within 100 ms still lost the point. Each worker now also flushes its points before
  the acknowledgement, to two alternating files, so that a torn write loses no earlier point. It costs one flush per batch:
  on one busy disk the median 4 KiB write took 8.3 to 9.4 ms instead of 6.9 to 7.2 ms. `BufferedWitnessTest` and
  `test_old_meta_disk_loses_no_write_after_a_power_loss_of_its_gateway` show it.
- **What those fixes left:** After a flush of over 200 ms, or a failed one, the gateway acknowledged without it. And with one meta
  server and any one gateway down, the restart of another meta server stopped the cell.
- **Final fix:** [Stores as witnesses](../../old-disks.md) replace all three, and their tests: see `test_old_disks.py` and `OldDiskTest`.
  Until the upgrade, a gateway that cannot flush acknowledges nothing (`BeforeTheUpgradeAGatewayThatCannotFlushAcknowledgesNothing`).
