# A restarted gateway served nothing without the catalog

- **Found by:** an earlier review; an independent model-run test of the known issues reproduced it.
- **Symptom:** A volume of a healthy cell gave EIO while the catalog's cell was down.
- **Cause:** The locations of volumes were only in memory.
- **Fix:** A gateway saves those that it has looked up, and uses them from its start until the catalog answers. A shard
  refuses a volume that has left it. A gateway also lists all volumes after a commit of the catalog, so that a host can
  fail over to one that has never served its volume. Its first listing follows its first heartbeat; at first it came 1 s later.
- **Cost:** The file `volumes` in a gateway's data directory. Its grants are then those of its saved topology, as for a
  gateway that is cut off. At most one listing per second and gateway, and at most 100 volumes per second.
- **Test:** `test_restarted_gateway_serves_another_cell_without_the_catalog`,
  `test_mount_fails_over_to_an_unused_gateway_without_the_catalog`, `ListsTheVolumesAfterTheFirstHeartbeat`.
- **Open:** A gateway that has had no listing since the volume's creation or move still needs the catalog. It checks grants
  by name, which no shard knows and no host may claim. `test_mount_fails_over_to_a_gateway_that_has_missed_its_volume` is the
  expected failure.
