# core3-1: a site discards its whole map for a damaged shard's

**Found by** an independent model-run test of the fixes of maps.

**Showed as** a current release that gave EIO for good after the upgrade, because 0.3 had damaged all replicas in a move, and
only the sites had its records.

**Cause.** The repair of meta-C took any difference for damage at the site.

**Fix.** A site discards its maps only if the shard's snapshot balances. A read through a gateway still sees the shard's map.

**Test.** `DamagedMapTest.SiteKeepsItsMapIfEveryReplicaIsDamaged`.
