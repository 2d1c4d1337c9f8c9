# `node remove` discarded a stopped store while its peers were refilling

- **Found by:** an independent model-run test of the operator's commands.
- **Symptom:** A write was on a stopped store and on a lost disk. Once that node had been restored, `status` advised
  removing the stopped store, which lost the write.
- **Cause:** The check took a live peer for one that has the data.
- **Fix:** Unless all running stores are healthy, the command first verifies that no object is unreachable without the
  store, and `status` advises starting it. `--force` is for a store whose data is really lost, because its peers wait
  for it. The command makes this check, so that of version 0.3 lacks it.
- **Cost:** Such a removal takes as long as `fsck --quick`.
- **Test:** `test_stopped_store_is_not_removed_while_a_peer_refills_from_it`
