# Receiving `sync` before Linux 6.18

**Problem.** An older kernel answers `sync` and `syncfs` of a FUSE mount itself, so they saved no buffered write ([KB4](bugs/mounts/KB4-syncfs-saves-nothing.md)).

**Options.** A probe delayed each WRITE of a small FUSE server by 1 s:

| What the call might wait for | Linux 6.1 |
|---|---|
| A tracepoint | It reports the call, but cannot delay its return. Not tried. |
| A dirty page of a FUSE file | Neither call waits: the kernel copies the page and ends its write-back at once. |
| A dirty page of the mount's block device | Both wait, also if the page is already under write-back. A failed write gives `syncfs` `EIO`. |

So the loop device is backed by a file of a second FUSE connection (`BackingConnection`), and `SyncRelay` answers its WRITE after a flush.

**Decisions.** All come from reading the kernel's locks; none of the losing designs was built.

- *The page is always dirty.* Dirtying it before each first buffered write would put a call that can block into the write path, and `syncfs`
  would not fail a second time while a file has lost changes. The price is one flush of the open files for each periodic write-back, every 30 s by default.
- *A gate, not a wait.* `sync` holds the page's lock and the device's `open_mutex` while it waits for a WRITE. A successor that had to dirty the page before it
  served would therefore wait for the cluster. So it waits at most 1 s, and writes through until the page is dirty.
  The same gate, closed for good, is the fallback without a block mount.
- *The loop device is open only in a thread with its own descriptor table.* Its close takes `open_mutex` too. A killed process that closed it before the second
  connection would wait for its own reply for ever, and every `sync` of the host with it.
- *A thread answers, not the event loop,* because the last unmount writes the page, and the loop's thread may be the one that unmounts.
- *The supervisor keeps the connection and the unanswered request.* A loop device cannot change a writable backing file. With a clone of the FUSE device
  for each server, a takeover would fail a waiting `syncfs`, and a crash would end a waiting `sync`.
- *A failed flush is also recorded in the superblock,* because from Linux 6.6 on the device's error reaches only one caller
  ([check5-3](bugs/mounts/check5-3.md)).
- *The device is checked by a label* before it is written, because its number may belong to another loop device after an unmount.
