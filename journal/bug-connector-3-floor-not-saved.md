# A killed client forgot its floor

- **Found by:** an independent model-run test of the connectors.
- **Symptom:** After SIGKILL, an NBD server accepted a cluster that had been restored to an older version.
- **Cause:** The floor was saved only when a session opened or closed.
- **Fix:** It is saved as soon as it rises, but at most once per second. A flush before each reply would add a local
  disk flush to every write. So a killed client can still accept a backup that was taken in its last second.
- **Cost:** Up to two small flushes per second on a client whose volume changes.
- **Test:** `test_killed_nbd_server_keeps_its_floor`.
- **Expected failure:** `test_killed_nbd_server_refuses_a_backup_of_its_last_second`, which is a race.
