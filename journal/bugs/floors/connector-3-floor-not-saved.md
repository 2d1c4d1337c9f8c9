# A killed client forgot its floor

- **Found by:** an independent model-run test of the connectors.
- **Symptom:** After SIGKILL, an NBD server accepted a cluster that had been restored to an older version.
- **Cause:** The floor was saved only when a session opened or closed.
- **Fix:** An answer waits until the state file has a floor of at least its version, and concurrent answers share a flush.
  Two earlier fixes each left a gap: one flush per second, and a copy in POSIX shared memory, which a crash of the host loses.
  That copy still covers a state disk that fails or stalls. Only the renewal of a watch does not wait, because another
  host's write waits for it no longer than a lease lasts.
- **Cost:** One flush of the state disk for each change, and for each read that shows a newer version. On an overloaded
  machine whose one disk also served the cluster, the median 4 KiB write took 9 to 12 ms instead of 4 to 6 ms. A stalled disk
  delays answers by 2 s, as it does for releases, or by 200 ms on a file volume (fence8-1).
  One page in `/dev/shm` for each volume, which a killed client leaves.
- **Test:** `test_killed_nbd_server_keeps_its_floor`, `test_killed_nbd_server_refuses_a_backup_of_its_last_second`,
  `test_nbd_server_refuses_a_backup_of_the_last_second_before_a_reboot`.

**Since 0.5** a host [fails closed](../../floors.md) instead. The fallbacks, their timeouts and their tests are gone.
