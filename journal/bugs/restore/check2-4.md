# check2-4: `storage-class set --s3` accepted an empty replica during an outage of the bucket

**Found by** an independent model-run test of the fix of [tier-11](tier-11.md).

**Showed as** `EIO` for archived data after the change.

**Cause.** Without the old URL, a recent token counted as the bucket's identity.

**Fix.** The new URL must also have one of the oldest objects of each volume, for up to 64 volumes. That is a sample, so the docs ask for `fsck` afterwards.

**Cost.** One listing and one read for each such volume.

**Test.** `test_replica_without_the_old_objects_is_refused_during_an_outage`.
