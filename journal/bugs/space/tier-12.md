# tier-12: `fsck` listed intact files, and omitted damaged ones, for one bad byte in a bucket

**Found by** an independent model-run test.

**Showed as** 992 intact files and 8 of the 24 damaged ones in the list of lost data.

**Cause.** Every file in a damaged object counted as lost, and the list ended silently at 1,000.

**Fix.** The store names the segments that fail authentication in two reads, and `fsck` lists only files with a byte in them. It says so if more than 1,000 files have lost data.

**Cost.** A damaged object is downloaded once more.

**Test.** `test_fsck_lists_only_the_files_in_a_damaged_segment`.
