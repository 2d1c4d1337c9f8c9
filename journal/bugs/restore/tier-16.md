# tier-16: a gateway that had kept its disk silently blocked a restored cluster

**Found by** an independent model-run test.

**Showed as** a cluster without leaders. No message named the gateway.

**Cause.** The gateway had observed later commits, which rightly stops a recovery: the cluster cannot tell a deliberate restore from old disks. No page said what to do.

**Fix.** The meta server's message names the observer that is ahead, and the new runbook empties the gateways. It costs nothing.

**Tests.** `test_restored_cluster_names_the_gateway_that_has_kept_its_disk`, `test_runbooks_for_backup_and_restore`.
