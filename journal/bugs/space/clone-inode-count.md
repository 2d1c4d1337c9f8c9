# clone-inode-count: a clone counts files that were removed just before it was made

**Found by** comparing `volume show` with `tree usage`. It is open.

**Cause.** A clone inherits the usage record of its base, which still counts the removed inodes that the source has not reclaimed. The clone
does not reclaim them: 84 s later it counted 12,042 inodes for 10,838. Whether their bytes stay charged too was not checked.

**Test.** Expected to fail: `test_clone_counts_no_file_that_was_removed_before_it`.
