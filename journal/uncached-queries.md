# Queries that miss the record cache

With 3 million files and 96 MiB of caches, a leader of version 0.4 answered 10,000 to 14,500 extent queries per second, at 66 to 80 µs of its
loop each, although all tables were in the page cache. With 120 gateways it lost its leadership.

| Cause | Change |
|---|---|
| Reader threads only filled RocksDB's block cache, so the loop made every read again | They return the values (`KeyValueStore::GetMany`, `LoadedRecordStore`). |
| The whole batch was repeated for each level of dependent records, and kept nothing after its first miss | Each query has its own dry run, and only those that missed are repeated (`RunBatchReads`). |
| The loop searched the block cache for each record before it gave up | After the first miss of a pass it no longer searches. |
| Unbounded loads evicted each other's blocks before the next pass | The values belong to the call that loaded them. At most 4,096 reads are in flight. |
| Partitioned indexes and filters competed with data for a block cache with one mutex | They are pinned, at about 2 bytes per record. The cache has up to 64 shards. |
| Each group had a fixed part of the caches | The groups of a server share the block cache, and their record caches share a `CacheBudget`. |

## What keeps the answers right

A loaded value can be older than a checkpoint that has since removed its key from the overlay. So every completed write of the store
outdates all loaded values. Tracking the written keys instead would save little: a load takes a millisecond, checkpoints are a hundred
times further apart, and the blocks are still cached.

Leases are granted on the answers, so all of a batch must be from the present state. If an entry was applied during the loads, a last pass
answers the whole batch again, from the record cache. Validating the earlier answers by their keys would cost about as much as that pass.

## Options that lost

| Option | Result |
|---|---|
| Reader threads answer whole queries | Needs a published view of the overlay and a decoded cache per thread. That is what query loops are. |
| Pin the partitions inside the block cache | Reasoned: where they exceed it, no data block stays, and every scan ends in a blocking read. |
| Subcompactions | RocksDB starts their threads during a compaction, and aborts if it cannot. Four compaction threads are started with the store instead. |

## Loop turns

With 120 gateways, the batches that were ready together filled one turn of the loop. Its ticks came late, and the leader handed over as too slow.
A turn now answers about 1,024 queries.

A follower with its tables in the page cache spent 28% of its loop on preloading entries, because one miss per second kept that on. A group that applies
200 entries per second now preloads only above one miss per two entries. The gain of that was not measured.

## Measurements

The goal of 200,000 uncached queries per second is not shown. The only runs were on 32 cores with a load average of 140 to 200, where a busy
thread got 0.4 cores and leaders handed over during the fill too. With 250,000 files and `cache_size` 16 MiB, a query took 18 to 26 µs of the loop and 21 to 31 µs
of reader threads, at 5,000 to 15,000 per second. The previous build finished neither of two attempts within their timeouts, so no change has a gain of its own.

In a profile, the passes over the queries were 38% of the loop; the rest was sockets, TLS and renewals, which read uncached sessions on the loop.
An extent query still takes three passes, because its chunk is requested only after its inode has arrived.

Larger checkpoints were not tried.
