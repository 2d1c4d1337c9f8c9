# Write-back of shared mappings

This is the design of 0.2 to 0.4. [Shared mappings](shared-mappings.md) has replaced it.

The kernel writes back whole pages. Two hosts that changed different bytes of one page without a lock lost one host's
bytes, and a write-back undid another host's `write`. `test_mount_mappings.py` reproduced both on two mounts.

## Finding the changed bytes

Only the last option was built.

| Option | Problem |
|---|---|
| Compare with the volume's current content | Cannot tell this host's change from the other's. |
| One host at a time for each page | FUSE reports no write fault, so readers would exclude each other. |
| Remember the version of each read, and read that version again | Needs a pin for as long as the mapping lasts. |
| Copies in a temporary file | Still needs a bound, and adds disk errors to page faults. |
| Copies in memory; past the bound, invalidate the kernel's pages and then free their copies | The kernel writes the dirty pages of an invalidation one at a time. |

## Storing them

A commit for each run of changed bytes would be 512 commits for a page of small 64-bit integers. Filling the gaps from a
fresh read loses a write between that read and the commit, so the write is conditional. A condition on the file's or the
chunk's version was rejected without a measurement: neighbouring pages, even of one host, would conflict. The condition is
a checksum of the extents of exactly the written range. After a conflict the range is halved, down to single runs, which
need no condition.

48 MiB through a mapping of a sparse file, store plus `msync`; one run each, on a busy machine with the data in memory:

| | Every byte | Every third byte |
|---|---|---|
| Whole pages | 0.31 s | 0.29 s |
| Changed bytes | 0.42 s | 0.46 s |
| Changed bytes, `--mapping-memory 16M` | 10.7 s | 13.6 s |

In the last row nearly every evicted page is dirty.

## Pages that the kernel changes by itself

- Punching a hole zeroes a part of a page in place. A store of the old value would then look unchanged, so the mount
  invalidates the range first.
- A write-back may zero the last page after the kernel's size, where another host may have appended. The write's length
  shows that size, so later zeros after it count as unchanged.
- An extending `ftruncate` or `fallocate` does the same before its request, which does not show the old size. A test lost
  the appended bytes. Deriving that size from the replies was rejected, because the kernel ignores some of them. The mount
  asks with `FUSE_NOTIFY_RETRIEVE`, whose reply ends at the kernel's size.
