# A floor that cannot be saved

**Problem.** A host's floor is what lets it refuse a cluster that was restored from an older backup. In 0.4 a failing state disk never
failed a client, so an answer could be above every durable floor (KB19, connector-3). Each fix had added one more home for the floor: two
files, the supervisor's memory, POSIX shared memory and a second directory. They caused three bugs of their own (fence5-1, fence8-1, and
objects left in `/dev/shm`), and the promise still had two exceptions.

| Option | Result |
|---|---|
| More fallbacks | Any set of disks can fail together, and a timeout after which the host answers anyway is itself the gap. |
| Flush in the background, and detect a restore by a cluster epoch | No flush per answer, but it misses a block-level rollback of the last second. |
| Fail closed | Chosen. A host with a dead state disk stops at its saved floor. It is one of a thousand, and its jobs run elsewhere. |

**The rule** is in `StateFile`: a save succeeds only after the flush. It fails after 2 s of errors, or after a stall of `--io-timeout`,
and later saves then fail at once until the background write succeeds. `VolatileFloor`, `FallbackDirectory` and `IsLocalPath` are gone.

**What the rule needed besides.**

- A stall counts only after 2 s. With an `--io-timeout` of 1 ms, an ordinary flush was taken for one, and the volume could not be opened.
- A mutation has committed before its floor is saved, so its failure is `kOutcomeUnknown`. The save is outside the retry loop, which
  would have blamed the gateway for the local disk.
- The supervisor's copy of a release floor was stored before the flush, and a successor took it for durable. It is now stored after.
- The shared memory also gave a successor the exact floor of a volume. The supervisor's copy, which was up to 1 s old, is now stored with each save.
- An unreadable floor was logged and taken for none. It now stops the start. Only a damaged first copy without a backup, which a crash
  during the very first save leaves, counts as none.
- After a failed write of the backup, the retry began with the first copy, and so could tear the only current one. It now repeats the copy that failed.
- `mount --all` creates a volume's files at its first use, when the disk may be full. It keeps a reserve of 1 MiB for that. Another
  program can take the freed space first; the volume then gives EIO.

**Cost.** A live volume's version rises with any host's change, so a dead state disk soon fails all uncached calls on a busy volume. A
stalled one delays the write of a mapping's dirty pages, which the limit of 200 ms used to hide.

**One flush per save.** With both copies written for every save, the next save queued behind the second flush. (Halving that did not fix
[the slow writes after a takeover](bugs/floors/slow-writes-after-takeover.md).) A volume's floor now overwrites only the older copy, and the reader takes the higher floor, so the record needs no sequence.
Opening and closing a session write both, so 0.4, which reads only the first, finds the floor after an unmount. A new process begins with the
older copy too ([floor-torn-first-write](bugs/floors/floor-torn-first-write.md)).

**One direct write per save.** That "one flush" was still two: each save opened its file with `O_CREAT`, and the disk layer then flushes the
directory. It also called `fstat`, and wrote through the page cache, in a second hop to a worker. The copies now stay open for 5 s at a time, and a
record is padded to a page, which one job writes directly and flushes. [live-task-costs.md](live-task-costs.md) has the gain.

| Option | Verdict |
|---|---|
| A separate file for the padded floor | 0.4 would keep the floor of the session's start. But it needs new space on a full disk, and a third name that detaching must link. |
| The same two files, padded while a session is open at feature version 5 | Built. 0.4 reads them after an unmount, and always until the upgrade is confirmed. |
| io_uring, as for the logs | It saves a wake-up. But ext4 updates the file's time before it queues the write, so a stalled journal would block the mount's loop, and its timeout with it. |

**No flush for an old change.** A volume's version rises with every host's change, so a host that only read a busy volume flushed for nearly every
validation. An answer now has a `change_version`, and waits only if the flushed floor is below that. The floor in memory still rises to the volume's version.

| Answer | Its change version |
|---|---|
| Attributes, extents, xattrs, a symlink | The inode's `content_version` |
| A name that exists | That of the inode that it finds, because every create, link and rename changes the inode. The directory's would be useless in a shared output directory. |
| An absent name | The directory's |
| Anything else, a block volume, a mirror, a transaction's view | The volume's version |

The first plan was to use `content_version` on the host, with no new field. That is wrong after a revert or a merge of several entries, which stamp
their inodes before they become visible, and a host can get a floor in between. So the shard adds the end of the last of each.

**Tests.** `VolumeFloorTest`, `ChangeVersionTest`, `StateFileTest`, `ReleaseClientTest`, `test_mount_state_disk.py` and `test_release_state_disk.py`.
