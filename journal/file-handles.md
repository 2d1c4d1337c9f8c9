# File handles

## Problem

The kernel's handle of a FUSE inode is its node id and a 32-bit generation. Without `FUSE_EXPORT_SUPPORT` it resolves only inodes that it
has cached, so NFS-Ganesha's clients got ESTALE after the exporter had mounted again. The generation was 0, so the handle of a file also
opened the cached file with that number in any other volume.

## Design (reasoned, not benchmarked)

A live volume's node ids are its inode numbers, which are the same on every host, and which a volume gives out once: a revert brings back
the same file. So the mount only has to answer the kernel's lookups of `.` and `..`, and to make the generation a hash of what else decides a
node's meaning: the cluster, the volume and the mounted directory, which exchanges ids with the root.

- `FuseConnection` adds it to every reply with an entry. A handler that forgot it would make the kernel fail the inode with EIO.
- A mount that is taken over from 0.4 keeps 0, for the same reason.
- The kernel now sends a LOOKUP for any node id that a caller makes up, so the router no longer assumes that it knows each.
- `InodeProbe` uses ESTALE to learn that an inode is not cached, and an answer could wait for the probe itself. Its lookups are refused.

## Left out

The node ids of releases, snapshots and views come from tables, and those of `mount --all` from the order of collisions. Their handles work
only while the kernel caches the inode. A directory that the mount has given an alias or a further generation (`MovedDirectories`,
`RemovedDirectories`) has a handle that other mounts refuse. No real NFS server or client has been tested.
