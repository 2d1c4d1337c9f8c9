# Several roots in one mount

## Problem

A live mount was one volume, and a node id was an inode. 200 volumes took 200 mounts and a reported 781 MiB, a mount could
not start at a subdirectory, and an old file needed a mount of its snapshot. The options below were reasoned about; only the
bold ones were built and measured.

## Serving many volumes

| Option | Result |
|---|---|
| autofs, or one kernel mount for each volume in one process | Needs root for each attachment, and each connection has its own threads and a resident request slot of 4 MiB. |
| One `LiveFileSystem` that knows volumes | Every handler and every table keyed by inode changes. |
| Rewriting node ids in the messages | A request is kept for a successor, so it cannot be changed in place, and every reply format would need a parser. |
| **A router in front of one `LiveFileSystem` for each volume** | Handlers still receive inodes, and convert only the ids that they send. |

The same router serves a single volume, `.snapshots` and a subdirectory, whose inode exchanges ids with the root. Retained memory
got scopes, so a volume's session, locks and journal resume with the existing code. A request for a detached volume is dispatched
again from its slot after the attachment, as after a crash, so no argument is copied.

`stat` of a leased file took 55.5 / 53.3 / 56.6 µs before the router and 57.4 / 52.0 / 52.5 µs with it, in alternating runs. 92
tests of semantics, mappings, permissions and write leases were also run with every mount replaced by `--all`. Only the one that
unmounts the volume's path failed, as it must.

An attached volume costs 10 KiB before it caches anything. The larger cost is on the servers: a session renewal every 5 s, and
five lease renewals a second for a minute after each use. Hence the idle timeout, and sessionless reads for `ls -l`, which cost
1 ms a volume. With `--cache-size 64M`, reading 40 MiB in each of 8 volumes in turn levels off at 150 MiB, because idle volumes
share one budget. Volumes in use do not: an equal share of hundreds would be smaller than one read-ahead window.

## Node ids

| Option | Result |
|---|---|
| A table of 32-bit ids | Serves 32-bit programs, but needs a retained record for each node or range, and numbers change at a remount. |
| **The volume's id above 44 bits of inode** | No state for a node, and the same numbers on every host. |

## Names of volumes

The first design let the kernel cache a volume's name for ever, since a deleted volume answers ESTALE and the kernel then looks
the name up again. That is wrong after `volume restore NAME NEW_NAME`: the old id works again, so an idle host would write to it
under a name that another volume may have by then. So names last one second, and the gateway confirms them from its cache, which
keeps the catalog out of path walks.

## `.snapshots`

- `a/.snapshots/s/b` and `a/b/.snapshots/s` are one directory, but the kernel gives a directory one path, and would move it
  under a process that works there. So each pair of directory and snapshot has its own nodes.
- Releases share the node of an unchanged file. Here that would make a file of one snapshot fail when another is purged.
- A snapshot mount answers OPEN with ENOSYS to save requests. That applies to the whole connection, so these nodes answer every
  operation.
- NAME is looked up in every walk, because a name can be deleted and taken again. With the whole list in each answer, `ls -l`
  would be quadratic, so the query got a name.
- An open file does not pin its snapshot. A forgotten shell would otherwise keep expired snapshots for ever.

## Samba

`smbclient` can lock only through SMB1's POSIX extensions, so the test of that direction enables them. The other direction runs
over SMB3: with `strict locking`, a read fails on another host's `fcntl` lock. A `put` onto such a file fails too, but has
truncated it first.
