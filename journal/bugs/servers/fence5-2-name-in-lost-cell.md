# A lost cell blocked the names of its volumes

- **Found by:** an independent model-run test of reused names. It was a regression of the fix of KB21.
- **Symptom:** `volume create` with the name of a deleted volume in a lost cell failed with a misleading message, and left
  a volume that could be neither used nor deleted.
- **Cause:** The catalog took the name, and then waited without limit for the old shard to record the deletion.
- **Fix:** If the shard does not answer within 3 s, it suffices that every gateway has acknowledged the deletion and has had
  1 s to save it. Otherwise the command is refused before it takes the name, and names the shard and a gateway to start or
  remove. A restore under another name still needs the restored volume's own shard. As in 0.3, a new volume could also be
  placed in the lost cell; from feature version 4, shards without a live majority are chosen last.
- **Cost:** The exception relies on the gateways' disks: one that cannot save its topology, and restarts without a catalog
  after the lost cell has returned, can confirm the old name.
- **Test:** `test_name_of_a_volume_in_a_lost_cell_can_be_reused`, `test_new_volume_is_not_placed_in_a_lost_cell`,
  `test_name_is_refused_while_neither_its_shard_nor_a_gateway_knows_of_the_deletion`.
