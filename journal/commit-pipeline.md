# The commit pipeline

With [query loops](query-loops.md), one volume carried the farm's 1.5 million queries per second, but only 60,000 to 72,000 of its
250,000 mutations. With both, the queries fell to 500,000. And in a wave of 6,400 hosts, each exchange with the leader took 180 ms at
only 2,500 small tasks per second ([farm-wave](farm-wave.md)).

## Where the time went

`wait_seconds` now has a histogram for each stage ([monitoring](../docs/monitoring.md#where-requests-wait)). It showed three different cases.

| Load | What the stages and profiles showed |
|---|---|
| 120 gateways, batches of 32 mutations | A turn of the shard's loop took up to 65 ms, because it applied up to 256 entries. A commit needs about three turns, and a confirmation two and the apply of everything committed. |
| 48 real mounts on 12 gateways, small tasks in one directory | A batch had 1.1 mutations or 1.4 queries. 10,000 messages per second took 0.55 cores, or 55 µs each, of which `send` was 29% and the apply 8%. So with real hosts the loop is filled by its sockets. The worker group waited for 90% of a core's CPU time, which a loop on a machine that loses 20% to other guests never has. |
| 1,600 hosts on 60 virtual machines, 908 small tasks per second, before any change here | Below |

| Mean, ms | Commit | Validation |
|---|---|---|
| The gateway's admission and its batch | 0.3 + 1.4 | 0.3 + 3.4 |
| The call, without the leader's part: the network and two loops | 9.5 | 9.2 |
| Waiting for lease holders in the leader; a gateway's hosts took 17 ms to acknowledge | 3.6 | |
| The quorum | 9.6 | 5.4 |
| The apply, with its queue | 0.3 | |

A write also waited 20 ms for the stores, and 9% of the mutations were repeated after a revocation, for 37 ms more. So at that size no queue of the
leader mattered: a create's 110 ms were several exchanges in series, on a network whose round trip takes 5 to 9 ms under load. The leader's loop was
at 60%, for 11,000 requests per second. Four times the hosts would saturate it, which is the likely cause of the 180 ms; that run was not repeated.

Wrong guesses: that a commit waits for its slowest lease holder (half of them waited under 0.1 ms), and that the gateways' admission throttles.

## Changes

Gains are shares of the shard's loop in profiles of `tools/benchmark.py leader mutations`, on a busy machine. Only the total was timed on an idle one.

| Change | Gain by itself |
|---|---|
| From 32 links and 45% of a core on, all gateways' links leave the shard's loop (`WorkerOptions::crowded_utilization`) | System calls 8 to 5%, and no codec of requests and replies. With small batches, the sockets were more than half. |
| A step applies for 1 ms, or for half as long as the loop's other work took since the last one | Latency only. With a fixed 1 ms, the input of 120 links would starve the apply. |
| A shard's reads do not wait for committed entries that are not applied | Latency only. A client learns of an entry only from the leader's apply, and a new leader serves only after it has applied its term's first entry. The catalog still waits. |
| `EntryLookahead` decodes entries on a reader thread while they are replicated, and reads the records that cannot be cached: new names and new objects | 11% on the leader, and as much on followers. The thread takes 1.0 to 1.6 µs per mutation, and 4 µs per create once RocksDB has many tables. |
| The lease keys of a create are listed without a lookup of its name, and `FindChild` reads only the entry | Listing 19 to 6%, of which 8 points are the lookup that the last row has moved |
| `RecordCache` keeps each hash beside its pointer (`HashedPointerSet`), and hashes inline | Lookups, growth and hashing 25 to 15% on a follower. The old index read every entry when it grew. It takes about 20 bytes more per record. |
| Replicas are published once per step, not per entry | Not measured. It saves an encoding of the volume's header per entry, and its decoding on each query loop. |
| A checkpoint's flush in advance goes through the dirty records in passes, and for half as long as the loop's other work | It wrote 128 records per turn, fewer than a turn made dirty, so a saturated leader wrote no checkpoint for seconds. |
| While the stores have space, periodic compaction scans for a ninth of a busy loop's time | It took about a third during each pass, in turns of several ms. |

`EntryLookahead` never makes the apply wait: an entry that is not ready is applied as before. It starts at 4 KiB of unapplied log, so an idle commit
neither waits for a thread nor starts one. A value that it has read is valid until the next checkpoint's write completes, by the rule of
[uncached queries](uncached-queries.md). `EntryLookaheadTest` compares the members' digests across checkpoints and replaced entries.

## Measured

`tools/benchmark.py leader --duration 5 --threads 8` on an idle 32-core AMD EPYC virtual machine, with all changes but the last row's, and with flushes of a fixed
1,024 records per turn. The first column is from [query-loops](query-loops.md#measured), on another day. A run with `*` was profiled meanwhile.

| Per second | Before | After, each run |
|---|---|---|
| Mutations | 59,700 to 62,500 | 151,000; 161,000 while creating 2 million files |
| The leader's loop; a follower's, µs per mutation | 13 to 15; 10 to 11 | 6.6; 4.9, and 6.2; 4.7 |
| Queries and mutations | 476,000 to 553,000; 70,100 to 72,500 | 1,088,000; 107,000, and 884,000; 93,000* |
| The same in their first 5 s | | 619,000; 83,000 |
| The same with lease holders and a snapshot | 250,000 to 341,000; 16,800 to 28,800, in the first 5 s | 613,000; 39,000*, with 200,000 grants |
| Creates in one directory, of 100,000 offered | 62,700 to 65,000 | 99,600 |
| Queries of 2 million files, uniform, `cache_size` 200 MiB | | 314,000*, on 9.7 cores |
| 120,000 queries and 20,000 mutations offered in batches of 8 and 2 | | All; p50 2.4 and 2.0 ms, p99 24 and 16 ms* |

The build with all changes, and with directory accounts, ran on another such machine. From its second run on, other guests took 1.5 to 3.7 cores.
Each row is one run. In the first, RocksDB's compaction and a follower were also 1.5 times as slow as above, so it does not show whether the machine or the
accounts cost the difference. The earlier build was not run beside it.

| Load | Result |
|---|---|
| Mutations; then both | 104,000; 711,000 queries and 68,000 mutations |
| The same with `max_workers = 12`, while 3.7 cores were taken | 78,000; 310,000 and 31,000 |
| `--kill-leader` at 70% and 40% of the peak, both of which saturated it | The longest validation took 0.85 and 0.83 s, and the longest commit 1.01 and 1.03 s |
| 125 single commits per second, p50 | 0.9 ms, against 1.1 before these changes |
| 4 KiB writes alone through 8 gateways and 5 stores, on a new cluster | 74,000 per second, against 64,000 on 0.4. So the earlier ratio of 0.85, from 3 s after an overload, was not reproduced. |
| Then ten reads per write | 131,000 operations per second at 58 µs of server CPU time, against 254,000 at 43 µs on 0.4. It [did not repeat](#the-repetition-on-a-quiet-machine). On a busy machine with 2 gateways it was 37 against 42 µs. |

Under TSan, the benchmark with lease holders and snapshots had no report and no wrong answer.

Moving the links costs CPU time in all. With batches of 1 mutation and 6 queries on a machine with twice as many runnable threads as cores, the shard's loop
fell from 0.67 to 0.25 cores, but the query loops took 0.77, and the median latency rose from 23 to 28 ms, because each hop waited for a core (one run each).

## The repetition on a quiet machine

Commit 2f878ce7 alternated with 0.4 on one 32-core virtual machine, which lost no core to other guests during these runs. The data was on its disk.

| Load | 0.4 | 2f878ce7 |
|---|---|---|
| 5 s of only writes on a new cluster, as above, per second | 76,000; 98,000 | 76,000 |
| Then ten reads per write: operations per second, and server CPU time of each | 339,000 at 36.8 µs; 341,000 at 40.5 µs | 324,000 at 41.2 µs |
| The leader's mutations, per second | | 129,000; 111,000; 123,000 |
| Its loop, µs per mutation | | 7.8; 9.0; 8.1 |
| A follower's loop | | 6.1; 6.7; 5.8 |
| RocksDB's compaction on the leader | | 6.7; 7.9; 7.0 |

So the halved rate of the 10:1 load did not repeat, and three rounds of [the peak load](../docs/performance.md#this-version-against-04) are level with 0.4.

The 151,000 mutations did not repeat either. That run had its data in memory, another machine, and neither directory accounts nor the change feed. Both loops now take
about a quarter longer, but compaction is slower too. Only alternating runs of the two builds would separate these causes.

In the same rounds, absent names x16 and the 1 MiB cold read were at 0.86 and 0.85 of 0.4. Three rounds of commit 3702eefb on a machine with two runnable threads per core, without
polling, showed no added work: the mount took 97 to 111 µs per absent name against 97 to 124, and 1.5 to 1.7 ms per MiB against 1.7 to 1.9. They do not cover what runs
only on an idle machine, such as `ColocatedWriter`. It starts after 96 replies to one caller, so within the 250 lookups of absent names x1, which were at 0.64.

## What stands in the way

The goal allows 4 µs per mutation. No hardware limit is shown to prevent that; the rest is flat.

| Part of the leader's loop | Share | Next step |
|---|---|---|
| The operations, without their `Put` | About 30% | Mostly misses of the CPU's cache, and page faults while the cache grows. Only a partitioned apply would divide them. |
| Encoding records, and the overlay's log and index; half of it for checkpoints | About 20% | Hand copies of dirty records to the writer thread, which would need its own index. |
| Lease keys | About 12% | List after the apply only what it has created. |
| Grants and offers, with queries | Up to a quarter | They miss the cache in the table of histories. |
| Raft's messages and log, and waking the query loops | 5% with large batches, and over 20% with small ones | Raft on a loop of its own |

With mutations, a query costs a query loop about 5 µs, so seven of them end near 1.3 million per second. RocksDB's compaction takes 4 to 6 µs per mutation.

## Not chosen

| Option | Why |
|---|---|
| Huge pages for the heap (`MALLOC_CONF=thp:always`) | 160,000 instead of 151,000 mutations per second, and no gain with queries, in one run each. A fault may compact memory, which stalls the loop. |
| A preload thread with a replica of the store, which also loads inodes and chunks | It would need its own record cache to know what the apply lacks. Those misses still take the dry run of `TouchRecords`. |
| Listing lease keys on the query loops | Without the lookup, that part is 2% before the apply. |
| No unfinished mark for a write that also closes its file | About 3% of the benchmark, but a real host's file has its mark from the create. |
| Encoding the entry without a copy of its mutations | About 3%. The leader changes two flags of the copy. |

## Closed lease holders

`LeaseGrantor::RemoveHolder` freed a holder's leases at once. When 120 holders with 1.5 million leases closed, that turn took 0.7 s, and the leader
lost its leadership. They are now freed 2,048 per turn. Until then they count as in use, but no revocation waits for them (`ClosedHoldersTest`).
