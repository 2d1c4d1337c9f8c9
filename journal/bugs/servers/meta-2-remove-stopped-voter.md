# `node remove` accepted a stopped server that the quorum needed

- **Found by:** an independent model-run test of the meta servers.
- **Symptom:** With two of three servers down, `status` advised removing the one with the intact disk, and the cell
  never recovered.
- **Cause:** The check of the quorum was skipped for a node that was not live.
- **Fix:** Every removal needs a leader in each group of the cell, and a majority of running voters without the node.
- **Cost:** No meta server can be removed from a cell without a quorum.
- **Test:** `test_stopped_meta_server_is_not_removed_while_its_cell_has_no_quorum`
