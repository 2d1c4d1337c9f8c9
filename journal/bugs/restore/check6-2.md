# check6-2: a complete replica was refused while the cell of an unrelated volume was down

**Found by** an independent model-run test of the second fix of [check2-4](check2-4.md), which had caused it.

**Showed as** "shard-3 is unavailable" from `storage-class set --s3` during an outage of the bucket, so archived data in the healthy cells stayed unreadable.

**Cause.** The sample of old objects asked every volume, and returned the first error.

**Fix.** It skips volumes that have never had a cold class, which the catalog records for deleted volumes and purged sources of clones too.
Skipping every unreachable shard was rejected: the replica could lack just that shard's objects.

**Cost.** It still refuses while the shard of a volume that has had a cold class is down. The error names that volume and `--take-over`.

**Test.** `test_new_url_needs_only_the_shards_of_archiving_volumes`.
