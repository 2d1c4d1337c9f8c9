# A restarted gateway served nothing without the catalog

- **Found by:** an earlier review; an independent model-run test of the known issues reproduced it.
- **Symptom:** A volume of a healthy cell gave EIO while the catalog's cell was down.
- **Cause:** The locations of volumes were only in memory.
- **Fix:** A gateway saves those that it has looked up, and uses them from its start until the catalog answers. A shard
  refuses a volume that has left it. A volume that the gateway has never served still needs the catalog.
- **Cost:** The file `volumes` in a gateway's data directory. Its grants are then those of its saved topology, as for a
  gateway that is cut off.
- **Test:** `test_restarted_gateway_serves_another_cell_without_the_catalog`
- **Open,** and not attempted in code: a failover to a gateway that has never served the volume gives EIO while the catalog is
  down. Expected failure: `test_mount_fails_over_to_an_unused_gateway_without_the_catalog`.
