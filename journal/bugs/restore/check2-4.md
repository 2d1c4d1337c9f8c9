# check2-4: `storage-class set --s3` accepted an empty replica during an outage of the bucket

**Found by** an independent model-run test of the fix of [tier-11](tier-11.md).

**Showed as** `EIO` for archived data after the change.

**Cause.** Without the old URL, a recent token counted as the bucket's identity.

**Fix.** The new URL must also have one of the oldest objects of each volume, for up to 64 volumes. That is a sample, so the docs ask for `fsck` afterwards.

The first version sampled only live volumes with a cold class, and so missed a deleted source of a clone (check5-2).

**Cost.** One listing for each volume, and one read for each sample.

**Test.** `test_replica_without_the_old_objects_is_refused_during_an_outage`.
