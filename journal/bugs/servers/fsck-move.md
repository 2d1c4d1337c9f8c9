# fsck-move: `fsck` failed during a `volume move`

- **Found by:** a model-run test that checked a cluster beside moves.
- **Symptom:** `fsck` of a healthy cluster exited with 1 and "was not checked", 13 times in 30 moves.
- **Cause:** it asked only the shard that had the volume when the command began. For a large cluster that can be hours earlier.
- **Fix:** it waits for the cutover, and checks the volume's objects again at the new shard. It still draws no conclusion from a shard
  that the volume has left (store-3).
- **Cost:** a move repeats the check of its volume. After 10 attempts `fsck` reports the volume as not checked.
- **Test:** `test_fsck_follows_a_volume_that_moves`.
