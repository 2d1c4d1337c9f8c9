# fallocate accepted a range that could not fit the quota

Found by an independent model-run test of mounts, and one of the operator's tools (operator2-7).

Cause: Both checks subtracted all data of the file from the length.

Fix: From feature version 4 the shard subtracts only the extents in the range, for both quotas. It reads those of at most 1
GiB, and is lenient about the existing part of the file beyond that.

Beyond that the mount takes over. It first asks whether the whole length fits, by allocating it past the end of the file, which
changes nothing. If it does not, the mount counts the range's holes and asks the same for their total.

Cost: One more commit for an allocation of over 1 GiB inside a file with data, and a scan of its map if the quota is tight.

Test: `test_allocation_counts_only_data_in_its_range`, `test_allocation_of_a_large_hole_fails_beyond_the_quota`.
