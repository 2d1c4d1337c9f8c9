# Write leases

## Problem

Renderers write a scanline or a tile at a time, and on a default mount each call is a commit: 0.65 MB/s in 8 KiB calls
between machines. The first `--write-back` was a queue in the mount that no server knew about.

- Other mounts read stale and torn data: 2,428 stale reads in 15 s.
- Every `stat`, `lseek(SEEK_END)` and read drained the queue, so `maketx` gained nothing.
- Each rename looked its source up once more, to find a queue to drain.

## Decisions

The alternatives in this section were reasoned about, not built.

**Who waits for a recall.** A read lease is revoked inside the leader's commit handler. That would block a gateway's
whole batch for as long as a flush takes, or for 5 s behind a dead host. So the leader never waits: a mutation gets
`kRecallNeeded`, an answer names the holder, and the client asks for the recall and repeats. Answers stay the same for
every asker, so gateways can still share them, and a listing of names recalls nothing.

**Flushing through several gateways without a hole.**

| Option | Why not |
|---|---|
| Upload everywhere, then commit through one gateway | One more round trip, and a commit would name objects of other generations (I3, I13). |
| Refuse an early piece, and let its gateway repeat the commit | Up to one commit round trip per piece, in series. |
| The leader holds an early piece in memory | A slow predecessor turns into timeouts, and the payload is sent again. |
| The state machine queues an early piece (chosen) | Costs one row per early piece. Nobody waits, and gateways are unchanged. |

**When a holder may answer locally.** Counting from the grant would save the first watch, but then a leader could not
break at once the leases of a host that has long been silent, and `ls -l` would wait 5 s for each of its files. So only
watches count, and one silence covers all of a session's leases. `specs/write_leases.pml` fails for each of seven
shortcuts, such as measuring from the reply, or forgetting a recall when its break is proposed.

**When to ask for a lease.** With a create, a truncation, or the second write. A shared log is opened for one append, and
a lease would only add a recall to each. After a recall the wait starts at 20 ms, because an artist's `ls -l` must not
make a renderer write a whole frame through.

**Times.** A buffered write carries the times that the host has already shown. With the leader's clock, a file's
modification time would change at `close`, after programs such as git have recorded it.

## What each step gained

Commits that a program waits for, one after another, from gateway counters and `strace`:

| Program | Step | Commits | Queries |
|---|---|---|---|
| `tar -x`, per file | Write leases: create; data with times and mode | 2 | 0 |
| rsync, per file | Write leases | 4 | |
| | Buffered attributes share the rename's commit | 4 | |
| | Closing a read-only descriptor does not flush | 3 | |
| SQLite, per transaction | Write leases and lock delegation: create, three syncs, unlink | 5 | 2 to 3 |
| | An unlink outdates only its own file | 5 | 0 (26 in a run of 400) |

The second rsync step gained nothing alone: the C library's `lchmod` opens and closes the file, and that close had already
flushed the attributes. The trace showed it; the counters did not.

`docs/performance.md` has the times. What remains for small files is the commits, about 1.2 ms each on one machine, and
FUSE requests. A profile of 8 KiB writes has 68% of the mount's time in the kernel and 0.6% in the buffer.

## Reads

- A frame that had just been renamed was read one call at a time, 220 ms for 4 MiB between machines, because read-ahead
  needs a lease and a lease needed a quiet period. A closed file of 512 KiB or more is now leased at once.
- Once mounts checked permissions themselves, nothing asked for the attributes of a directory that is only traversed. It
  was then never leased, and so never prefetched: cold imports of 800 modules went from 1.8 s to 2.2 s. The second miss
  in such a directory now asks for its lease.

## Dropped

A lease on "no name was added to this directory", which another host's unlinks do not revoke, took the lookups of create and
rename to zero queries in simulation. It needed a counter in every directory and a set of names on the host, and helped
only where one host adds. `fuse/target_lookups.h` does the same for any number of hosts, so it was not committed.
