# A duplicate of a command applied again after a move

- **Found by:** the random fault test, after a change had shifted its timing.
- **Symptom:** A deleted snapshot existed again.
- **Cause:** A shard that does not have the volume yet refuses a request without recording it, and the outcome on the shard
  that applied it did not move with the volume.
- **Fix:** From feature version 4, a volume also keeps the outcomes of its last 256 requests in a record of its own.
- **Cost:** Each administrative request rewrites that record.
- **Test:** `DuplicateDoesNotApplyOnTheVolumesNextShard`.
