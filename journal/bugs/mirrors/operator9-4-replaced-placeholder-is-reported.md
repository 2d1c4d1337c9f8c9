# operator9-4: `fsck` and `status` reported a lost range that had been overwritten

**Found by** an independent model-run test of the operator's tools.

**Showed as** "1 objects have no intact copy", without a file, in a promoted mirror whose lost range had been overwritten.

**Cause.** The hidden snapshot that a promotion keeps for a failback still referenced the range's placeholder object.

**Fix.** The shard tells both checks to skip a placeholder whose references are all in that snapshot. A copy of the file, another
snapshot, or a part that has not been overwritten keeps the report.

**Cost.** A check that finds a placeholder reads up to three versions of each chunk of the lost ranges, in pages of 4,096 chunks. The first fix read only one
page, and so kept reporting what was beyond 1 GiB or 4,096 files.

**Test.** `test_promoted_mirror_reports_a_lost_range_only_while_it_can_be_read` and `LostRangesTest`.
