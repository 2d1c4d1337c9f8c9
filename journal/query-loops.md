# Query loops

One thread served a shard. Under the farm's peak from 120 gateways it saturated at a tenth of 1.5 million queries and 250,000
mutations per second, and only a seventh of its time, the apply, has to be serial.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who owns a gateway's link? | A worker of the existing `WorkerGroup`, whose first member is the shard's loop. It already adds loops at saturation, moves links without failing a call, and returns them after 10 s. | A policy of its own: the same code again |
| What does a query loop read? | A private replica of the store ([change log](change-log.md)) under a private `RecordCache` and the unchanged `ShardQueries` | One shared cache: every hit would write a shared cache line, and eviction would need epochs |
| When is the leadership confirmed? | After the read. The shard publishes each entry before anything learns of it, so the last published entry is as fresh as its own state. | Before the read: a second hop to the shard's loop for the leases |
| Who grants leases? | The shard's loop, in the same hop, against a ticket | A `LeaseGrantor` per query loop, with shared marks and holder counts: revocations, renewals and watches would fan out over threads, a link that moves would lose its leases, and the simulator could not interleave the atomics |
| Which queries? | Those of live, untagged inodes. The others go to the shard's loop, beside the rest of their batch. | All: the cached records of snapshots and branches are derived from other keys, so each would need its own invalidation |
| A record that the replica lacks | It blocks on RocksDB. After 10 ms in one batch, the rest goes to the shard's loop and its reader threads. | Reader threads per query loop: most misses are in the page cache, where the hand-over costs more than the read |

## The lease rule

A query loop holds a *ticket*: the term, and a time before which every change that had started was also published. It got that
ticket before it reads. The shard's loop leases a key only in the same term, and only if the key's last mark is older than that time.
Each confirmation brings a new ticket.

The first idea was to compare the mark with the time of the read. That is wrong: a rename marks the moved inode when it applies, and
an unlink of the new name that was listed earlier marks it never. A read between the two would be leased after the unlink. The settled
time covers that, because the unlink had already started.

`specs/read_leases.pml` has the rule. It fails if the ticket is taken after the read, if its term is not checked, or if a change is
published after its last mark. `SettledTimeTest` checks it in `LeaseAuthority`, and `AnswerThatAWriteHasOvertakenIsNotLeased` in a simulated
cluster; both fail if the ticket's time is ignored. Random reads and writes without a quiet period did not produce the race, nor did pausing
the followers. It took blocked acknowledgements.

With lease holders that never answer from their leases, a grant cost the shard's loop about 2.5 µs, more than a query costs a query loop.
Grants for query loops therefore get at most a quarter of that loop's time. The other answers go without a lease.

## What else had to move

- The shard writes its dirty live records and volume headers to the store after each entry, but only while it has replicas. Sessions and
  objects stay dirty until the checkpoint.
- A gateway's admission follows the load that its leader announces. A query loop announces the higher of its own and the shard's.
- Compaction learns which files are streamed from the answers. A replica sends those slices with its confirmations.
- Each query loop has its own `BatchPacer`. Its confirmations are batched, at most three in flight, so the shard's loop gets a bounded
  number of messages.

## Measured

`tools/benchmark.py leader --duration 5 --threads 8` on an idle 32-core AMD EPYC virtual machine, which ran the whole cluster with its
data in memory: 120 gateways, 200,000 files, all cached. Ranges of three runs, alternating with the first row. The benchmark offers the
farm's peak in batches of a fixed size, two validations and one commit in flight per gateway, so a saturated leader gets less.

| Build | Queries alone, per second | Mutations alone | Both: queries, mutations |
|---|---|---|---|
| Before the change log (31ff772d) | 426,000 to 594,000 | 37,600 to 44,400 | 200,000 to 221,000; 22,000 to 24,300 |
| f4fd111d, `max_workers = 1` | 488,000 to 593,000 | 61,900 to 73,000 | 299,000 to 347,000; 38,100 to 41,700 |
| f4fd111d, 8 loops | **1,488,000 to 1,499,000**, all that was offered | 59,700 to 62,500 | 476,000 to 553,000; 70,100 to 72,500 |
| The same, in the first 5 s of queries | 855,000 to 1,017,000 | | |
| The same, with lease holders and a snapshot, in the first 5 s | 560,000 to 634,000, with 292,000 to 340,000 grants | | 250,000 to 341,000; 16,800 to 28,800 |

- The second row has the change log, the prefetching of sessions and inodes, and also the changes of [uncached queries](uncached-queries.md)
  and of the leases. The third row differs from it only by the query loops: 2.5 to 3 times the queries, and 1.5 to 1.9 times the mix.
- A query costs 3.8 to 4.2 µs on a query loop, against 1.7 to 2.1 µs on a single loop. Seven caches each hold the same records. That
  they compete for the CPU's cache is the likely cause, and is not measured.
- Query loops gain nothing for mutations alone. That phase came later in the run than in the second row, with more files and a saturated
  compaction thread, so the two are not comparable. 62,700 to 65,000 files per second were created in one shared directory.
- With lease holders, the leader paused for 0.6 to 0.7 s in each run, and lost its leadership in two. At the end of a phase all 120 holders
  close, with over a million leases. `LeaseGrantor::RemoveHolder` frees a holder's leases in one step, which is the likely cause.

## What stood in the way

[The commit pipeline](commit-pipeline.md) is what came of this plan.

The shard's loop needs 13 to 15 µs per mutation, and a follower's 10 to 11 µs. The goal allows 4. Validations also wait for that loop:
its turns apply all committed entries, about 55 ms of them at saturation, and that latency is what bounds the queries in the last column.

A leader's profile under mutations, on a busy machine, is flat:

| Part | Share | Next step |
|---|---|---|
| Apply, with decoding | 33% | Mostly misses of the CPU's cache. Huge pages for the heap gained nothing here, and 15% for queries (two runs each). |
| Listing lease keys, before and after the apply, with RocksDB's lookup of each new name | 16% | A query loop can list them from its replica, with the settled time as the proof that no listed name has changed since |
| Preloading entries | 9% | Since then skipped while misses are rare |
| Counting and marking the keys | 5% | |
| The sessions' timers | 7% | Since then one hash lookup per mutation; the gain is not measured |
| Checkpoints; encoding the entry | 4%; 2% | Encode on the query loop, unless the shard changes a mutation |

So moving work to the query loops can bring the leader down to the follower's cost, which is about 95,000 mutations per second. Beyond
that, every replica needs a pipeline, which is not built:

1. Bound a turn's apply to about a millisecond, and let a confirmation wait only for its quorum round. That separates the queries' latency from
   the commits' backlog.
2. A preload thread on every replica, with a replica of the store. It decodes each appended entry and reads its records, so that the apply
   gets decoded commands and never reads RocksDB. A preloaded record is valid unless the overlay has a later change of its key.
3. Raft on a loop of its own. The leader's workers read the state synchronously, so the state machine has to stay with them.
4. Publishing walks all volumes of the shard for dirty headers after each entry. A shard with thousands of volumes needs a list.
