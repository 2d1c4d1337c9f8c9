# File handles

## Problem

The kernel's handle of a FUSE inode is its node id and a 32-bit generation. Without `FUSE_EXPORT_SUPPORT` it resolves only inodes that it
has cached, so NFS-Ganesha's clients got ESTALE after the exporter had mounted again. The generation was 0, so the handle of a file also
opened the cached file with that number in any other volume.

## Live volumes (reasoned, not benchmarked)

A live volume's node ids are its inode numbers, which are the same on every host, and which a volume gives out once: a revert brings back
the same file. So the mount only has to answer the kernel's lookups of `.` and `..`, and to make the generation a hash of what else decides a
node's meaning: the cluster, the volume and the mounted directory, which exchanges ids with the root.

- `FuseConnection` adds it to every reply with an entry. A handler that forgot it would make the kernel fail the inode with EIO.
- A mount that is taken over from 0.4 keeps 0, for the same reason.
- The kernel now sends a LOOKUP for any node id that a caller makes up, so the router no longer assumes that it knows each.
- `InodeProbe` uses ESTALE to learn that an inode is not cached, and an answer could wait for the probe itself. Its lookups are refused.
- `exportfs_decode_fh` turns every error but ENOMEM into ESTALE, so an outage reported existing files as removed. Such a lookup now fails with ENOMEM.

## Releases and snapshots

Their node ids were 32-bit hashes, which cannot be inverted, and the kernel's lookup does not carry the generation. So 64 bits must lead to the file.

| Node id | Verdict |
|---|---|
| Release, volume and inode | Needs no search, but an unchanged file would have one page cache per release. |
| The hash, and a table in the cluster | A write for each first lookup, in the render wave. |
| 34 bits of the inode, and 30 bits of the hash of the volume, the inode and the content version or release | Chosen. The mount asks each release's volumes for that inode, newest first, and compares the hash. |

The generation has 32 more bits of a hash that also covers the cluster, the channel and the change time, so a release number that a restored cluster
uses again gives other handles. Two cached nodes with one id need the same inode number and 30 equal bits; the second then gets an id that no other mount resolves.

- `st_ino` stays the 32-bit number from the table, for 32-bit programs. After a collision there it differs between mounts, and Linux's NFS client then takes its
  open file for stale. No 32-bit number can be both unique and independent of the order of lookups.
- An inode from a handle has no parent in the kernel, so it keeps neither its tree's reader nor its release. Letting it keep the release would have lasted until
  memory pressure once a path had led to the same inode. Instead a file whose trees are gone is searched for again.
- The kernel forgets such an inode at each close, and Ganesha opens one for most requests, so the results are cached.
- An exact [directory offset](32-bit-programs.md) of another mount skipped the rest of its bucket. It now repeats the bucket, with a chance of n in 2^30 for a listing of n entries
  that crosses a failover.

## Left out

The node ids of `.snapshots` and views come from tables, and those of `mount --all` from the order of collisions. Their handles work only while the kernel caches the inode.
A pair of exporters could not use `mount --all` anyway, because [the lock that fences one](nfs-failover.md) covers one volume. A directory that the mount has given an alias or
a further generation (`MovedDirectories`, `RemovedDirectories`) has a handle that other mounts refuse.
