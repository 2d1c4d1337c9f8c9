# A drain crashed a gateway while hosts wrote large files

- **Found by:** an independent model-run test of the stores.
- **Symptom:** SIGSEGV in `ReplicaWriter::PutInEpoch` soon after `rowan node drain`, in 4 of 5 runs of up to five drains.
- **Cause:** An upload reservation lasts 1.5 s, and a closed group without objects loses its members sooner. The put then
  took the first of no members. A gateway's own put into such a group failed with an error that is not retried.
- **Fix:** A put into a group without members fails with `kUnavailable`, and its retry chooses an open group. The reads,
  deletions, rewrites and repairs already allow for such a group.
- **Cost:** None.
- **Test:** `CodedGroupTest.PutIntoAnEmptiedGroupFailsWithARetryableError`
