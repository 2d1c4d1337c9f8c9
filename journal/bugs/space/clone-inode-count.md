# clone-inode-count: a clone counted files that were removed just before it was made

**Found by** comparing `volume show` with `tree usage`: 84 s after its creation, a clone counted 12,042 inodes for 10,838.

**Cause.** A clone inherits the unlinked inodes of its base, but not the source's list of them, so it never freed them.

**Fix.** The count of a new clone's directories visits every inode anyway. It queues the inherited ones that have no link or a pending removal, and
reclamation frees them at once, because no session of the clone can hold one. Adding them to the list of unlinked inodes would have needed a new version for each.

**Tests.** `ReclaimsWhatItsSourceHadRemoved`, and `test_clone_counts_no_file_that_was_removed_before_it`, which now waits for that background work.
