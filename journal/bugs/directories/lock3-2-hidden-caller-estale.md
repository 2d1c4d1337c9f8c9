# A caller in another PID namespace got ESTALE for a path with two renamed components

Found by an independent model-run test of the mount's recent fixes. A regression of 34ca949.

Cause: The guard against two winners of one rename refused one lookup for each renamed inode, but the kernel repeats a call
only once. The directory used the first attempt, and the file the second.

Fix: The time of a refusal is passed down the path, and a lookup from before it causes no further refusal. Forgetting all
earlier lookups at a refusal was rejected, because that disables the guard for concurrent renames in other directories.

Cost: The guard misses a rename if another hidden caller's lookup of a just renamed ancestor is refused between its two lookups.

Test: `test_hidden_caller_reads_renamed_file_in_renamed_directory`.
