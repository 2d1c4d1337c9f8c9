# A killed client forgot its floor

- **Found by:** an independent model-run test of the connectors.
- **Symptom:** After SIGKILL, an NBD server accepted a cluster that had been restored to an older version.
- **Cause:** The floor was saved only when a session opened or closed.
- **Fix:** It is flushed as soon as it rises, but at most once per second. That first fix left the last second, so each
  floor is now also stored in POSIX shared memory before its answer is returned. A mapping of the state file would block
  on a frozen disk, and raise SIGBUS on a failed one.
- **Cost:** Up to two small flushes per second, and one page in `/dev/shm` for each volume, which a killed client leaves.
- **Test:** `test_killed_nbd_server_keeps_its_floor`, `test_killed_nbd_server_refuses_a_backup_of_its_last_second`.
- **Open:** A crash of the host loses the last second. Its disk is then the same whether or not it saw that second's
  versions, so only a flush before each answer, reads included, could close that. It was not built.
  `test_nbd_server_refuses_a_backup_of_the_last_second_before_a_reboot` is the expected failure, and a race.
