# xattr-1: `removexattr` got ENOSPC on nearly full meta disks

**Found by** a reading of the code, and reproduced on real servers.

**Cause.** Every `SetXattr` counted as an operation that grows the map, also one that removes a value.

**Fix.** From feature version 4, a removal is admitted like other deletions.

**Test.** `test_xattr_can_be_removed_from_full_disks`.
