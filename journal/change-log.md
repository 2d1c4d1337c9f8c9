# The overlay as a change log

`WriteBehindStore` kept the updates since the last checkpoint in a B-tree of strings. On a saturated leader that tree took 17 to 24%
of the loop: two allocations and about 17 string comparisons per update, and the same search for each read that missed the record cache.
No other thread could read it, so [query loops](query-loops.md) had nothing to read from, and a snapshot copied all of it.

## Options

| Option | Result |
|---|---|
| A log in memory, one lock-free hash table with version chains, and an index thread | Prototyped without scans, truncation or RocksDB: 2.1 to 2.4 µs per mutation, against 3.2 to 5.0 when the apply thread indexes. Not built: see below. |
| A log in memory, which every reader indexes for itself | Chosen |
| The same with a B-tree of pointers for order, updated at each `Put` | Reasoned: it keeps the comparisons. |
| The same, sorted only for the key prefixes that a scan touches | Chosen |

What the shared table would have cost: a reader behind a checkpoint needs the versions that RocksDB no longer has, so segments need
epochs; a scan needs order from the index thread, which the apply thread must then wait for; and a dirty record must stay cached until
it is indexed. The simulator could interleave none of that.

A query loop visits every change anyway, to drop its cached record. Inserting a pointer into a private hash table at the same time needs
no shared index at all. With a RocksDB snapshot from the end of each checkpoint, the replica is an ordinary `WriteBehindStore`, with the
same code for reads and scans. The threads share immutable segments, and one queue under a mutex (`ChangeFeed`).

## Details

- A scan sorts the pending changes of each 11-byte prefix in its range: in a shard, one table and kind of record of one volume. The first
  scan after many updates pays for all of them, which one checkpoint's size bounds.
- Checkpoints hand RocksDB their updates in order. The writer thread sorts them.
- A log keeps replaced values. They count half towards the next checkpoint, so rewriting one key cannot fill the memory.
- A snapshot takes references to the segments, and indexes them on the thread that reads it.
- The source's destructor waits for a replica's batch in progress, because RocksDB's snapshots must end before the database.

`ReplicasOnOtherThreadsSeeWholeAndFreshPublications` runs three readers against a writer with failing checkpoints. It passes under TSan.

## Gain

The change log alone could be compared only on an overloaded machine, where it vanished in the noise: 22.8 and 34.2 µs of the leader's
loop per mutation before, 29.6 and 30.8 µs after. In a profile, `Put` then took 8% of that loop. Most of it was the insertion into
the hash table, so updates now enter the table 16 at a time, after a prefetch. `Put` took 5.5% afterwards.
[Query loops](query-loops.md#measured) has the gain on an idle machine, together with other changes.
