# fallocate accepted a range that could not fit the quota

Found by an independent model-run test of mounts, and one of the operator's tools (operator2-7).

Cause: Both checks subtracted all data of the file from the length.

Fix: From feature version 4 the shard subtracts only the extents in the range, for both quotas. It reads those of at most 1
GiB, and is lenient about the existing part of the file beyond that.

Test: `test_allocation_counts_only_data_in_its_range`.

Expected failure: `test_allocation_of_a_large_hole_fails_beyond_the_quota`.
