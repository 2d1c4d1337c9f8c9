# A loop per Raft group, and reads off the loop

One thread ran all shards of a meta server, the catalog and every TLS handshake. Every miss of RocksDB's cache stopped all of
them for one disk read, and the misses of a batch were served one after the other.

## Loops

| Option | Result |
|---|---|
| The main loop keeps the connections, and passes each request on | Reasoned: two thread hops per request, and TLS stays on one core. Kept only for callers of 0.1.0. |
| Move a shard to its own loop when it gets busy | Reasoned: files and timers belong to a loop, so this is a restart of the member, at the worst time. |
| One link per group, passed to that group's loop after the handshake | Chosen. The catalog is such a loop too, so that there is one kind. |

An idle meta server with three shards, 30 s after its start (the later builds are unoptimized):

| Build | Threads | Wake-ups/s | CPU, cores | Anonymous memory |
|---|---|---|---|---|
| One loop | 15 | 160 | 0.018 to 0.023 | 17 MiB |
| A loop per group (after 9 s) | 28 | 402 | 0.034 | 28 MiB |
| Idle workers exit; one-way links are pinged every 0.5 s instead of 0.1 s | 13 | 283 | 0.024 | 24 MiB |

The wrong guess about the remaining memory was the allocator's arenas: `narenas:4` saved 1.5 MiB. Each loop kept a huge page
for the direct writes of its log, and loops now share those. The remaining wake-ups are each loop's Raft ticks.

## Reads

The state machine reads synchronously, and a read can depend on the one before it.

| Option | Result |
|---|---|
| Make the state machine a coroutine, or run it on a fiber | Reasoned: while an entry is half applied, no query may run, so requests wait as before. |
| List the keys of each request in advance | Reasoned: a second implementation of every query. |
| Run the query on the caches alone, load what it missed on 16 threads, and run it again | Chosen. Queries already had to survive a failed read, and a batch that hits pays nothing. |

An entry cannot be run twice, so its likely records are read first, in the same way. That decodes it twice, and so happens only
within 1 s of a miss. `raft_background_reads_total` counts the reads that the threads made, and `raft_blocking_reads_total`
the point reads that still stopped a loop. The gain on
a shard that exceeds the page cache has not been measured.

A loop that waits for a dead disk misses its heartbeats and loses the election. One that does not wait would lead for ever, so
a member whose reads do not complete for 1 s is now unfit, and its waiting requests fail when it hands over. The simulator,
where one key in four misses, found the second half: a publish took 5 s.

## Background scans

These keep a cursor, so at first they could not be repeated, and blocked.

| Scan | Now |
|---|---|
| Compaction, the export of a moving volume | The cursor advances only if no read has missed, so they run as queries. |
| Dead objects, unlinked inodes | They had no side effects, and run as queries. |
| Recoding, `ReclaimRecords` | A dry run loads the records first. A follower does that only within 1 s of a miss, as for commits. |
| A Raft snapshot | It takes what is cached, and waits for a reader thread to load the rest. |

These still block when they miss: the lists of sessions, the lookups for recalls, the keys that change during a Raft snapshot,
and whatever an entry reads beyond its dry run.

## Tombstones

One step of a RocksDB iterator passes any number of deletions.

| Option | Result |
|---|---|
| Compact the tables that are mostly deletions | Kept, but it does nothing for the memtable, or until the compaction has run. |
| `max_skippable_internal_keys` alone | Reasoned: each repetition fails at the same key, and the last one blocks. |
| Also let a reader thread find the end of the run, and remember it (`EmptyRanges`) | Chosen. One step of a query passes at most 16,384 keys per run. An entry that is being applied still passes all. |

## A closing session's locks

A session may lock 2^24 files, and one entry deleted all those records. From feature version 2 it deletes 2,048. A queue for
the others proved unnecessary: they are like an expired session's, which conflict with nothing, and go when the file is next
locked or is freed.
