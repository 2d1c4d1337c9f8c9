# tier-11: `storage-class set --s3` accepted a replica that had none of the data

**Found by** an independent model-run test.

**Showed as** `EIO` for all archived data after the change.

**Cause.** The command waited for the marker to change at the new URL, and a replication rule copies the marker.

**Fix.** A store puts an object with a random nonce through the new URL, and must read those bytes through the old one at once. If the old URL does not answer,
the marker's token must be one of the latest two, and the cluster must be the owner, because only the owner replaces tokens.

**Cost.** The command needs a store of this release. It no longer waits up to 40 s.

**Test.** `test_new_url_must_lead_to_the_same_bucket`.
