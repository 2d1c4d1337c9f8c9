# Old versions: their data opens, their programs do not run

**Problem.** 0.4 ran beside programs of 0.2 and 0.3. That took 66 conditions in senders and commands, two more wire versions, and
code for mounts that those versions had created. Seven known issues existed only there, and five of them were wrong answers. Most had one
cause: 0.2 and 0.3 could drop records of a map, and 0.4 had to keep serving such maps until the operator confirmed the upgrade. So hosts
polled their sites to learn when to discard their caches, and a damaged replica could lead.

## What to support

| Option | Result |
|---|---|
| Keep everything | The seven issues stay. Each was found unfixable while old programs run beside new ones. |
| Open only a confirmed and checked 0.4 | The least code: the 78 conditions of the state machines could go too. But a crashed cluster of 0.3 could no longer be opened without first installing 0.4, and a log entry would lose its meaning. |
| **Open all data, run only beside 0.4** | Chosen. The state machines keep their conditions; senders ask for nothing below version 4. |

The catalog's leader raises a lower version to 4 before it serves. That needs no confirmation, because no server that lacks version 4
can connect to it. A cluster of 0.4 that was never confirmed needs no other code either: all its servers can apply entries of version 4.
A server that exits in that case was considered and rejected, since `cluster upgrade` needs every node to answer. It reports a problem
instead, which stops a rolling upgrade at its first node, and the new `cluster upgrade` confirms 0.4 first.

## When a shard may serve

| Option | Why not |
|---|---|
| Once all replicas have been compared | A cell with a dead member, and every new shard with one, would never serve. |
| Always, as 0.4 did | A damaged leader answers with zeros, and its commits push the whole replica behind the log (meta10-3). |
| **Once its own check has found no defect, or the replicas have been compared** | Chosen. It costs one scan of the map, once. |

A site likewise serves nobody until it has compared its maps. That removed the hosts' polling, their discarding of live caches, the
second cache format and the site's second signing key. A host of 0.4 still polls, so the request remains.

## Records that every replica lacks

A lost chunk of a sparse file is indistinguishable from a hole, so the shard has to know which inodes are incomplete.

| Option | Why not |
|---|---|
| Set the existing `lacks_data` | One lost chunk would make a whole disk image unreadable, and a mirror would give up its whole copy. |
| Keep the set in the leader's memory | A new leader would have to scan before it serves, and `CopyRange` is decided in the state machine. |
| Flag the volume, and count a file's chunks at each read of a hole | 4 million records for a 1 TB image, on the leader's loop. |
| **A flag in each version of the inode: what is absent gives EIO** | Chosen. What is present stays readable, and reverts, moves and mirrors carry the flag. |

The mark is a log entry of version 5. So a shard whose every replica is damaged waits for `cluster upgrade`; one that 0.4 has already
accepted serves as it did, and is marked right after the confirmation.

**A wrong guess.** Rewriting the live inode was expected to put it into the mirror's next difference. But the snapshots' versions get the
same flag, and a difference omits equal records. The unit test of the mirror failed until the mark also changed `map_version`.

**Limits.** The real holes of an incomplete file give EIO too. Finding the inodes takes memory in proportion to the damage. A mirror round
that has to search such a file for holes fails until the file is replaced. If the only whole replica was already behind the log when the old
cluster stopped, it is replaced, and the records count as lost.
