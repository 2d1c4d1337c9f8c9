# Leases that survive their holder's changes

## Problem

A create changes its directory's times, so the directory had no lease. The kernel sends a GETATTR, a LOOKUP and another
GETATTR before each CREATE, and a GETATTR of the new file after it. Each was a quorum round of about 500 µs, and the
kernel holds the directory's lock during two of them.

## Options

| Option | Outcome |
|---|---|
| The leader skips the requester's lease, and the reply updates it | Reasoned. After a timeout or a cancelled call the change may apply at any time, so the holder would have to give up all of its leases. |
| The mutation returns the leases, and the reply grants new ones | Built. A return is valid whatever becomes of its mutation, and a lost one only costs a revocation. |
| Exclusive leases, with creates and unlinks acknowledged before their commit | Reasoned. The only way past one commit per name in a directory, but an acknowledged change could be lost. |

Returns are numbered, and a grant names the last one that its grantor has seen. So a holder refuses a grant that crossed
its return, and a grantor ignores a repeated return. A single counter per holder would refuse nearly every grant while
16 processes work in 16 directories, so the holder keeps a number per key. `specs/lease_returns.pml` fails without either
check, and if a relay returns a key that another client holds.

A grant after a change cannot rely on the quiet period. The leader lists the keys of its unapplied changes again instead,
and grants nothing if there are more than 16 such batches. It also grants nothing for a quiet period after a real
revocation, so hosts that take turns in one directory pay one revocation every 2 s at most.

An absent name needs the directory's listing. Proving that a lease was continuous across a return was dropped for
something simpler: a listing belongs to a `content_version`, and a mutation's result names the version that it replaced.

Traced with `strace`, a create with a write now makes two round trips, and an unlink one. By the kernel's requests they
were seven and four. The file's close mark travels with the next mutation, or after 5 ms. `tar` showed that changes of
attributes need the same leases. Neither of these two additions was timed by itself.

## Small files

After four small files of a listed directory have been read, the client reads 16 more, in the order of their inode
numbers. A read of an unfetched file pays for four, which bounds the waste, and a read of a prefetched one for two.
Doubling the number of sibling lookups per fetch, from 128 up to 512, changed cold stats of 2,000 files from
6,000 to 9,400 per second to 8,200 to 10,100 (six runs each).

## Measured gain

The commit before and the commit with returns, listings by version and the prefetch of small files. One run each of the
rows of `tools/benchmark.py --only file` at scale 0.3, on 18 cores of a machine that was building on the others.

| Operations/s | Before | After |
|---|---|---|
| Create with fsync, 1 / 16 processes | 113 / 284 | 239 / 503 |
| Empty files in 16 directories | 2,042 | 2,626 |
| `rm -r` | 398 | 494 |
| Cold read, 1 / 16 processes | 654 / 2,869 | 2,038 / 3,912 |
| Render wave, tasks/s (two runs) | 49.9, 45.0 | 51.5, 42.4 |

The wrong guess was that the render wave would gain. Its four hosts take turns in one directory, so they get no such
lease, and most of a task's time is in its 16 writes. What remains of a create or unlink is its commit: the kernel allows
one at a time per directory.
