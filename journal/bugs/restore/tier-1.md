# tier-1: a restore test deleted archived objects of the running original

**Found by** an independent model-run test.

**Showed as** `EIO` and lost data in the original, whose first store had been cut off from the bucket since before the backup.

**Cause.** Only the first store replaced the token, and a copy took 25 s without a change for ownership.

**Fix.** A store deletes only with a proof of ownership that no disk has. The second and third store replace the token if the first does not. See [the design](../../restored-clusters.md).

**Cost.** After a stop of all stores, and once after the upgrade, nothing is deleted in the bucket until `storage-class set --take-over`. Reads and archiving need no operator.
Two more stores read the marker every 12 s.

**Tests.** `ClusterThatHasStoppedOnlyAddsObjectsUntilItTakesOver`, `OtherStoresReplaceTheTokenIfTheFirstCannot`, `RollingRestartKeepsTheOwnership`.
