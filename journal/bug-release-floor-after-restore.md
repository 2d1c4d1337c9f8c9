# A host accepted a restored cluster that had reused its release number

- **Found by:** an independent model-run test of the connectors, as a suspicion.
- **Symptom:** Once the restored cluster had published that number again, the host served its cached, lost release as
  `current`.
- **Cause:** The floor was a bare number.
- **Fix:** The host also saves the creation time of that release, compares it with every answer of the catalog, and
  saves a mismatch.
- **Cost:** It needs feature version 4. A host that is away until the reused number has been retired accepts the
  cluster, with a newer release.
- **Test:** `test_release_mount_refuses_restored_cluster_that_has_reused_its_floor`.
- **Expected failure:** `test_release_mount_refuses_restored_cluster_that_has_retired_its_floor`.
