# handle-after-restore: a file handle can open a newer file in a restored cluster (open)

A cluster that is restored from a backup gives out the inode numbers that it has lost, and a live handle's generation covers only the cluster, the volume
and the mounted directory. Versions avoid that by skipping to the wall time, but inode numbers must stay below 2^32. Releases are not affected.

A mount that has seen the lost file refuses the restored cluster until it gets an empty state directory, so an exporter does not get there unnoticed.

The fix is a stamp of the creation in `Attributes`, added to the generation. Every caller of `Kernel::RefreshInode` must then know that stamp, also after a takeover:
`InodeProbe` builds a handle, and takes ESTALE for "not cached", so a wrong generation would silently skip the update of an inode's permissions or size.

The expected failure is `test_handle_of_a_file_that_a_backup_lacks_is_stale_in_the_restored_cluster[False]`.

Rules without that stamp were considered, and none is safe:

| Rule | Why not |
|---|---|
| A salt in the state directory, which the operator empties to accept the restore | Two exporters would have different handles, and one that never saw the lost file refuses nothing. |
| A new generation after each start of a whole cell | No server can tell a restore from a power loss, after which every NFS client would get ESTALE. |
| Skipping inode numbers under a new leader | The number of lost inodes has no bound that fits 32 bits. |
