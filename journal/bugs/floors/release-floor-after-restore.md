# A host accepted a restored cluster that had reused its release number

- **Found by:** an independent model-run test of the connectors, as a suspicion.
- **Symptom:** Once the restored cluster had published that number again, the host served its cached, lost release as
  `current`. If that number was retired too, the host accepted the cluster.
- **Cause:** The floor was a bare number.
- **Fix:** The host also saves the creation time of that release, compares it with every answer of the catalog, and
  saves a mismatch. For retired releases, the catalog keeps the first release of each of its last 64 leaders that
  published the channel. A restore implies an election, so a lost release is older than the entry that covers its number.
- **Cost:** It needs feature version 4, and up to 64 more entries in each description of a channel.
- **Test:** `test_release_mount_refuses_restored_cluster_that_has_reused_its_floor`,
  `test_release_mount_refuses_restored_cluster_that_has_retired_its_floor`.
