# A failed change applied after a later read

- **Found by:** the project, as a known issue; an independent model-run test reproduced it.
- **Symptom:** A write gave EIO, a read returned the old bytes, and a later read the new ones.
- **Cause:** Only the session's next mutation made the shard refuse an abandoned one.
- **Fix:** Reads of the live volume wait until an empty mutation has committed (`ReadBarrier`); a renewal sends it too.
  It is the deletion of an absent pin, which every release and a read-only volume accept. Limiting the wait to the
  targets of the change would miss attributes in lookups and listings.
- **Cost:** After a failed or interrupted change, the host's reads of that volume wait for one commit, and fail if the
  shard cannot commit.
- **Test:** `AbandonedWriteDoesNotApplyAfterARead`, `LookupDoesNotMissACreationThatMayStillCommit`. The soak again
  accepts no EEXIST.
