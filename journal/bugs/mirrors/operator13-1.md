# operator13-1: an open file on a mirror went back to the bytes of the last full release

**Found by** an independent model-run test.

**Showed as** one descriptor that read today's content, and last week's after an update. The source had replaced the file and published another one with `--only`.

**Cause.** The round that goes back for a partial release links the unlinked inode again, and writes the old content. The return through the source only unlinked it.

**Fix.** The round now ends with a revert to the version that the mirror shows, which also restores such inodes, as it does for a round that a promotion discards.

**Cost.** It needs feature version 6. It saves the second difference, but hosts and gateways drop their cached maps of the mirror, as after any revert.
A round that has met lost data still returns through the source, and so keeps the fault.

**Test.** `test_copy_of_a_partial_release_changes_no_open_file_and_has_its_own_marks`.
