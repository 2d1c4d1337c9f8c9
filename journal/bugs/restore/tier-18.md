# tier-18: `storage-class set` accepted credentials that could neither put nor delete

**Found by** an independent model-run test.

**Showed as** a healthy status while the token stopped changing.

**Cause.** Only `add` tried a put and a deletion.

**Fix.** `set` tries them too. It skips that for a copy that only reads another cluster's bucket, and tolerates a full bucket, so that expired credentials can still be replaced.

**Cost.** Three more requests to the bucket.

**Test.** `test_new_credentials_must_permit_changes`.
