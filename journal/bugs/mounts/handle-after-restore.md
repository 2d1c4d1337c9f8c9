# handle-after-restore: a file handle could open a newer file in a restored cluster

A cluster that is restored from a backup gives out the inode numbers that it has lost, and a live handle's generation covers only the cluster, the volume
and the mounted directory. Versions avoid that by skipping to the wall time, but inode numbers must stay below 2^32. Releases are not affected.

A mount that has seen the lost file refuses the restored cluster until it gets an empty state directory, so an exporter does not get there unnoticed.

**Found by** reading, when file handles were added.

**Fix.** From feature version 6 each inode has a `creation_stamp`, which is added to its generation. `InodeProbe` builds a handle, and takes ESTALE for "not cached", so the mount
must know the stamp of every inode that the kernel has, also after a takeover. The stamp is therefore the same for all inodes of one leader's term, and the mount retains
one range of inode numbers for each stamp (`CreationStamps`). A stamp of each inode's own version would have needed a table as large as the kernel's cache.

**Cost.** Up to 6 bytes in each inode record and each answer with attributes. A mount that 0.5 has made cannot begin to use stamps, because a changed generation makes the kernel
fail the inode's descriptors. Its handles of new files differ from those of other mounts until it is mounted again.

**Tests.** `test_handle_of_a_file_that_a_backup_lacks_is_stale_in_the_restored_cluster[False]`, `CreationStampsTest`.

Rules without that stamp were considered, and none is safe:

| Rule | Why not |
|---|---|
| A salt in the state directory, which the operator empties to accept the restore | Two exporters would have different handles, and one that never saw the lost file refuses nothing. |
| A new generation after each start of a whole cell | No server can tell a restore from a power loss, after which every NFS client would get ESTALE. |
| Skipping inode numbers under a new leader | The number of lost inodes has no bound that fits 32 bits. |
