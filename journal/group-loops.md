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
the point reads that still stopped a loop. Background scans keep a cursor, cannot be repeated, and still block. The gain on
a shard that exceeds the page cache has not been measured.

A loop that waits for a dead disk misses its heartbeats and loses the election. One that does not wait would lead for ever, so
a member whose reads do not complete for 1 s is now unfit, and its waiting requests fail when it hands over. The simulator,
where one key in four misses, found the second half: a publish took 5 s.
