# admin-15: a resync of a restored volume redirected open files and path grants

**Found by** an independent model-run test.

**Showed as** a grant for `/sh020` that exported `/unannounced`, and descriptors that read other files, after a resync without `--force`.

**Cause.** The resync assumed that the old volume and the mirror agree on all inode numbers below the promotion's. A volume that is restored from an older backup gives them out again.

**Fix.** The resync needs proof that the old volume has had the version at which the mirror was promoted: its snapshot, or the version history. Otherwise it needs `--force`.
Whenever numbers may collide, it first revokes the path grants whose directories the common snapshot lacks. That also closes the same hole after more than 2^24 unsent files.

**Rejected.** A creation stamp in each path grant would have to travel in every query and mutation, and only a resync can bring another history's inodes into a volume.

**Cost.** `--force` is also needed if the restored volume has not been used.

**Test.** `test_resync_of_a_restored_volume_redirects_no_path_grant`.
