# Reverts and scheduled snapshots

## Problem

A revert must be atomic for readers, but its difference can have millions of records, and one log entry must stay short.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| One entry that applies everything | Stops the shard for as long as the revert takes: 22 s for 100,000 files |
| Branch the history, so that a revert takes constant time | Stamps would form a tree. Every read, difference and sweep, also on the sites, would pay for a rare command. |
| Hold reads as well as writes during many entries | Renders that only read would stall |
| Answer reads from the `before-revert` snapshot during many entries | Chosen. A mirror round needs exactly the same, so the two share it (`staged_changes.h`). |

## Versions

Caches compare versions, so a staged record needs a version above all that any client has seen. But sessions and locks go on
raising the version meanwhile. The first idea was to reserve a version far ahead. No distance works: a first mirror of 2 PB makes
2 billion writes, and a distance of 2^40 is used up after 16 million rounds. Instead the counter goes on, and clients are told the
visible snapshot's version until the end.

Chunks are restored byte for byte, with their old versions, so that pending `ChunkRemoval`s keep their meaning. Giving them new
versions would not have been enough for the gateways' cached maps either: a chunk can be equal in both snapshots and still turn
from a hole into data, because a removal has gone. So `last_revert_version` voids every older map.

## Details that the obvious version gets wrong

- A holder of a write lease reads its own file without asking. Clearing the lease would leave it with stale data, and "recall,
  then check" might never succeed on a busy volume. So the first entry stops new leases, and then the leader recalls the others.
- Files that the snapshot lacks are unlinked and not deleted, so open descriptors keep working (I14). Files that return must
  first leave the table of unlinked inodes, or they would be reclaimed.
- A file that was open for writing in the snapshot gets a mark that no close can end (I17). Its session may still exist.

## Cost

`tools/benchmark_backup.py`, on 32 cores with a load average above 100: 1.6 and 1.8 s for 10,000 deleted files, and 22 s for
100,000. In a profile of 30,000 files (5.8 s, 4.6 s of the leader's CPU), 35% of the samples were in RocksDB on the shard's loop,
and 10% in Rowan's own code on it. The difference reads each record's live and historical value for both snapshots, and the
latter is a seek. A step of 512 records thus holds the loop for about 35 ms. Not tried: reading the replacement index and the
history in one merged scan, or preloading a step on the reader threads.

## Schedules

The shard's leader takes the snapshots, so neither the catalog nor a cron job is involved, and a schedule moves with its volume.
A flag in the snapshot's record marks the scheduled ones; a name prefix would also match a user's. Expiry is permanent, because
restorable deletions would push the user's own out of the list of 1,024. A deleted volume's schedule pauses, or a day of
identical snapshots would replace its history.

## Checks

The random model test of `src/volume` includes reverts, with restarts and reclamation between their steps. Without the
revocation of leases in the last step, one scenario and 20 of 20 simulation seeds fail.
