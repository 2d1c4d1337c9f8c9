# The queued write of a dead NBD client overwrote a later one

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A restarted client wrote a block, and the old bytes returned for good.
- **Cause:** A connection at its memory limit did not notice the hangup, and later executed what its socket still had.
- **Fix:** Before a connection starts newly received requests, it polls the others and abandons those that have hung up.
  A check of only its own socket would miss writes that have started and are stalled.
- **Cost:** One `poll` per received batch while an export has several connections.
- **Test:** `test_queued_write_of_a_closed_connection_does_not_follow_a_later_one`.

**Since 0.5** the requests are not abandoned, because that dropped the writes before `NBD_CMD_DISC`. Later requests wait for the closed connection.
