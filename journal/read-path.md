# The CPU cost of a short read

## Problem

Under the peak load a gateway spent 26 to 33 µs per operation, and no symbol stood out: each of 21 coroutine frames of a
read took 1 to 3%. A pointer chase explained it. On these virtual machines anything beyond the 1 MiB L2 cache costs 180
to 330 ns (180 to 230 ns with huge pages), because the L3 cache is shared with other guests. The frames of one read were
about 10 KiB, hundreds of reads were in flight, and each waits twice. So a read was about a hundred cache misses.

The roofline is therefore misses and messages, not instructions. A miss of the payload cache moves 4 KiB through the
kernel and the cipher twice in a gateway (about 5 µs) and once in a store (4 µs with the page cache). A message that
wakes its receiver costs its two ends about 40 µs together.

"Shared" below is 18 cores of a busy machine with AVX-512, 5 gateways, 4 stores and a 1 GiB volume. "Quiet" is an idle
32-core machine without AVX-512, with the cluster of `tools/benchmark.py --only load`. Runs take 2.5 to 4 s, and identical
ones differ by up to 20%. CPU is in µs per operation of the 10:1 closed loop.

## Each change

| Change | Machine, runs | Without | With |
|---|---|---|---|
| epoll instead of Asio, and fewer allocations in the encoder: reads/s | shared, 3 | 136k to 163k | 143k to 158k |
| The same at 30,000 operations/s: read p50 and p99, ms | shared, 3 | 2.4 to 2.6, 11.5 to 12.6 | 1.9 to 2.2, 6.2 to 8.7 |
| Larger thread cache in jemalloc: gateway and store CPU | shared, 1 | 26.9, 14.0 | 24.0, 11.8 |
| Callbacks instead of frames, cache admission and that thread cache: gateway CPU | shared, 3 | 26.7 to 27.9 | 14.3 to 15.2 |
| The same: reads/s | shared, 3 | 143k to 158k | 237k to 263k |
| Prefetching map records: their share of the leader's loop | profiles on two machines | 30% | 15% |
| Output at the end of the same turn: read p50 at 250,000 operations/s, ms | quiet, 1 | 4.1 | 3.5 |
| The same: NBD reads/s at depth 1, and the 16 KiB mix | quiet, 1 | 7,113, 30k | 7,983, 34k |

- **The event loop gained no throughput**, against the guess from the farm's profiles: a saturated loop makes few system
  calls per request anyway. It shortens each turn, and polling ([polling.md](polling.md)) needs it.
- **Callbacks.** A short read is now one object in the gateway and one per fetch. A read whose store is slow or fails moves
  to the coroutines that hedge and retry, so those exist once. The RPC client lost its tree of deadlines, whose
  rebalancing was 4% of a client, and scans its calls when its one timer fires. These were not measured separately.
- **Cache admission.** Inserting a block costs an allocation, a cold copy and an eviction. A full cache now takes only a
  block that has missed recently; the others go from the receive buffer straight to the reply. Not measured by itself.
- **Checkpoints made the tail.** A timeline of profile samples showed all three meta servers inside one checkpoint's copy for
  66 to 102 ms at the same moment, 70% of it in page faults. The overlay now has a frozen layer that the writer thread
  copies and frees. The first version missed the wrapper that Raft puts around the store, and so changed nothing there.

## All together

Quiet, three alternating runs of `tools/benchmark.py --only load --duration 4`. The new build also has the changes of the
same hour to writes and placement.

| | Before | After |
|---|---|---|
| Closed loop, reads/s | 263k, 247k, 253k | 417k, 393k, 379k |
| Server CPU per operation | 49, 52, 50 | 33, 33, 33 |
| At 70% of that: read p50, ms | 4.7, 4.7, 4.5 | 4.5, 3.9, 3.7 |
| Read p99, ms | 285, 260, 105 | 47, 30, 11 |
| NBD 4 KiB reads/s, depth 1 | 3,299, 3,517, 3,807 | 9,647, 8,285, 8,400 |
| NBD 4 KiB reads/s, 8 x 32 | 127k, 111k, 108k | 126k, 119k, 114k |
| NBD 16 KiB mix | 32k, 33k, 31k | 39k, 42k, 38k |
| NBD 1 MiB reads/s | 1,083, 1,019, 971 | 1,127, 1,009, 1,038 |

## Tried without gain

| Experiment | Result |
|---|---|
| Huge pages for the heap | Gateway CPU 22.8 against 24.0 (shared) and 15.8 against 16.5 (quiet): within the noise, and idle nodes would grow |
| One validation in flight instead of two | Read p50 4.2 against 4.1 ms, and 4.1 against 3.5 with output at the end of the turn |
| Pinning each server to a core, from outside | Read p50 1.5 against 3.0 ms at 100,000 operations/s (shared). The kernel there packs woken threads onto busy cores. A node cannot know which core is its own, so it was not built in |

## What remains

- **The median is the leader's queue.** Its loop is 80 to 90% busy even at 30,000 operations per second, because rounds and
  batches follow each other as fast as it can send them. Reasoned, not built: a gateway could ask a follower for its term
  while it asks the leader, which removes two hops but doubles its messages; or a round could go to one follower only,
  which exposes reads to that follower's stalls.
- The read p99 was above 100 ms in 2 of 15 short open-loop runs, and each of the last three had a stall of 55 to 129 ms. The
  cause is unknown. In the last timeline no loop was busy with one job for more than 28 ms (a follower flushing its cache).
- Deep NBD reads are bound by the one thread of `rowan nbd`. Per MiB it spends 32% in the cipher, 15% in OpenSSL's copies
  and 42% in the kernel; per 4 KiB, 46% in the kernel, a quarter of that waking its clients. Only more threads and
  gateways per export would change that. They were not built.

## One path again

The callbacks had made three versions of a read: callbacks for short reads, coroutines for the rest, and a site's handler.
They had drifted apart, and the callbacks had never been measured alone. All three became `FileReader`, with coroutines only.
A read still has no timer and no second task until its store is slow (`InterruptibleTask`).

The first guess was that nine frames in place of 21 would be cheap enough. They were not. Quiet machine, that change alone,
four alternating runs of 10 s:

| | Callbacks | Coroutines, first version |
|---|---|---|
| Gateway CPU per operation, µs | 19.8, 18.5, 18.0, 18.1 | 23.1, 22.6, 21.7, 24.0 |
| Reads/s | 355k, 382k, 394k, 386k | 312k, 318k, 329k, 298k |

The sizes passed to `operator new` showed why. Clang 19 keeps every temporary whose address escapes in the frame, even if it
lives across no suspension, and each `co_return` and error macro made one or two `Result`s with a 56-byte `Status` inside.

| Frame, bytes | First version | Now |
|---|---|---|
| `FileReader::Read` | 2,128 | 520 |
| A fetch that bypasses the cache | 1,144 | 424 |
| `Batcher::Submit` | 896 | 464 |
| `ReplicaReader::ReadObject` | 592 | 312 |

Four changes followed, which were measured only together:

- `Result` keeps an error's message on the heap, and `co_return` constructs its value in place.
- Steps that do not wait are plain functions, and `ByReference` lets them read a result where it is.
- `BufferList` lost its small vector, whose moves were 6% of the gateway.
- The scheduler prefetches the frames of the next eight ready tasks, so that their misses overlap.

On the shared machine, runs in sequence differed by 2.5x, so three clusters of 2 gateways ran at the same time, twice:

| Gateway CPU per operation, µs | Release 0.1 (callbacks) | First version | Now |
|---|---|---|---|
| | 10.5, 7.4 | 14.2, 11.1 | 11.7, 9.0 |

So about 60% of the difference is recovered there. On the quiet machine it is less: 21.1, 23.9 and 21.6 µs against 18.4, 17.1 and
18.7 for release 0.1, and 14% fewer reads/s. The goal of no more CPU per read is missed.
The last two columns also have fair admission, deadlines and the checks for
coded objects, so the rest is not all due to coroutines. A pool of frames was not built: allocation is 1.5% of the profile, and
the allocator's thread cache already returns the last freed block. What costs is a frame that waits while hundreds of others run.

With all of release 0.2, three more alternating runs gave 332k, 325k and 340k reads/s against 394k, 402k and 423k, at 21.3, 21.7
and 20.8 µs per operation in the gateways against 17.8, 17.5 and 16.6. `FileReader::Read` fell from 2.9% of the profile to 0.8%,
but the scheduler with its prefetching rose to 2.3%, so part of the misses only moved. The trees of fair admission and
their dequeuing are about 2%.

## Recovering the cost of the one path

Four things had made 0.2 slower than 0.1, and only the first is about coroutines.

- **Frames missed the cache twice over.** The scheduler found a task's frames by following parent pointers, which was itself a
  chain of misses. A waiter now records their addresses when it suspends, and the next task's frames load while the current one
  runs. And the reasoning against a pool was wrong: the block that was freed last has been evicted by a turn's payload. The pool
  prefetches the block that it will return next.
- **Hot blocks were read before their store had them.** The two standby copies complete a put's quorum, so about 1% of store
  reads met `kNotFound`. Since recoding, that also costs a quorum round for `FindForwards`: 9,700 of them beside 43,000
  validations. A store now answers from the puts in progress.
- **BBR** had replaced Reno ([message-costs.md](message-costs.md)).
- **Admission** held a gateway at about 400 requests, and 56% of them went through its queue.

One gain is new. With 10 reads per write and 8 gateways, a version of a hot block gets 1.25 reads per gateway, so admitting it to
the cache at its second miss loses many hits. The newest 128 small objects of each gateway are now admitted at once, which took the
hit rate from 30% to about 40%. Admitting every block lost in one noisy run.

Quiet machine, two runs of 3 s each. Each row switches one change off, or one experiment on.

| | Reads/s | Gateway CPU | Store CPU |
|---|---|---|---|
| Release 0.1 | 392k, 414k | 17.9, 17.2 | 11.9, 11.3 |
| **All changes** | 392k, 386k | 18.2, 18.5 | 11.1, 11.2 |
| Without the pool, but still with aligned frames | 374k, 351k | 19.1, 20.3 | 11.4, 12.5 |
| Without any prefetching in the scheduler | 368k, 353k | 19.4, 20.2 | 11.5, 12.3 |
| Without admitting recent objects | 352k, 380k | 20.2, 18.9 | 12.5, 11.8 |
| Without reads from puts in progress | 386k, 378k | 18.5, 18.6 | 11.1, 11.2 |
| With BBR | 360k, 380k | 19.1, 18.6 | 11.5, 11.4 |
| Experiment: an admission limit of at least 1,024 | 399k, 392k | 17.8, 18.0 | 10.9, 10.9 |
| A turn takes further events for up to 0.5 ms before it sends | 362k, 385k | 19.3, 18.3 | 11.8, 11.2 |
| One validation in flight | 383k, 375k | 18.4, 18.8 | 11.3, 11.3 |
| 2.5 ms between a gateway's objects | 370k, 395k | 18.9, 17.7 | 11.0, 10.5 |
| 2 to 5 ms between a busy store's flushes | 363k, 386k | 19.4, 18.2 | 10.9, 10.4 |
| Those five together | 379k, 382k | 18.4, 18.4 | 10.3, 10.1 |
| Huge pages for the heap | 331k, 388k | 21.4, 18.1 | 12.5, 10.9 |

The guess that larger batches were the way to 500k was wrong. On the shared machine, halving a gateway's sends per operation took
`send` only from 21% to 16% of its time, because the bytes cost more than the calls. Larger batches also brought the leader below the
rate at which it allows term polls, which added four messages to each; a batch of over 32 queries no longer polls. None of the
experiments was kept: the pacing saves a store 0.5 µs per operation, and delays every write.

With all five on, a gateway's time is 27% kernel, 15% cipher, 6% OpenSSL, 9% copies, 3% allocator and 37% Rowan, of which pool and
prefetching are 5 points. So even without any code of its own, it would need 11 µs. Not built:

- One request for all reads that a turn sends to a store. The profiles promise 3% of a gateway and 5% of a store, and each read
  would wait for the slowest disk read of its batch.
- Skipping the lookup of a new object's record in RocksDB, which is 4 to 9% of a meta server, or about 1% in all.

The near parity did not hold at `585f589`, which also has rate limits, per-user statistics, the direct path and Reno only on loopback:
22.1, 19.5 and 19.8 µs in gateways against 18.2, 17.3 and 16.9 for 0.1. The next two sections examine that difference,
and the fall from 352k to 202k reads/s within 60 s.

## The remaining difference is mostly the admission limit

All runs of these two sections were of `4268d13`, on a machine with a load average of 140 to 220 and without hardware counters. So
the variants ran at the same time, each as a cluster in tmpfs with 3 gateways, 4 stores, a volume of 512 MiB and `cache_size=32M`
(the benchmark's ratio), at depth 1,536. A variant is a copy of the binary in which one function returns a constant.
**Nothing was repeated on a quiet machine.** Three runs of 10 s, with CPU in µs per operation:

| | Reads/s | Gateway CPU | Meta CPU |
|---|---|---|---|
| Release 0.1 | 52k, 65k, 68k | 15.1, 14.2, 15.2 | 7.9, 7.2, 8.0 |
| Unchanged | 49k, 58k, 60k | 16.9, 16.4, 17.6 | 9.7, 9.9, 10.4 |
| `ConcurrencyLimit::HasCapacity` always true | 55k, 66k, 70k | 14.8, 14.9, 15.8 | 8.1, 8.1, 8.8 |
| `LoadMeter::Record` empty | 45k, 62k, 64k | 17.8, 15.7, 16.8 | 11.4, 9.3, 9.7 |

- The gateways' ratio to 0.1 is 1.14, as on the quiet machine, and 1.02 without the limit.
- Admission's own functions are only 2.0% of a gateway's profile. The rest is probably smaller batches from fewer requests in
  progress, because the meta servers gain as much. Batch sizes were not counted.
- The limit follows latency, so a busy machine may overstate its share. On the quiet one, a limit of at least 1,024 gained only
  0.45 µs (above), which was about half of the difference then.
- The guess that the later features were the cause found no support. Accounting is 0.3% of the profile against 0.2% in 0.1, rate
  limits and the direct path are under 0.1%, and no thread of a gateway but its first took 0.15 µs per operation.
- The frame pool and its prefetching are 6.2%, in place of the misses in the callbacks of 0.1.

The limit stays as it is: it bounds a light host's latency under overload ([admission.md](admission.md)).

## The fall under sustained load

**It needs no disk, and release 0.1 has it too.** In tmpfs, with 1 GiB and 64M, the first and last 10 s of 70 s had 103k and 52k
reads/s, and 97k and 64k for 0.1 beside it. The machine's other load changed meanwhile, and a second run that began at 57k hardly
fell. So the runs below first age a volume with about 380,000 random writes (260,000 in the first run), three per block as in the
quiet run, and then measure it for 20 to 30 s beside a fresh one.

| | Reads/s | Meta CPU | Store CPU |
|---|---|---|---|
| Fresh | 37.2k, 35.5k, 51.4k | 12.7, 14.4, 8.7 | 22.0, 22.0, 14.0 |
| Aged | 28.4k, 29.8k, 37.9k | 21.5, 21.7, 15.0 | 29.5, 30.4, 19.7 |
| Aged, meta servers with their default cache | 28.6k, 35.3k, 47.4k | 17.5, 15.7, 10.0 | 29.4, 28.2, 16.9 |
| Aged, without compaction (runs 2 and 3) | 30.7k, 40.7k | 22.8, 15.2 | 25.4, 16.8 |
| Aged, without preloading (runs 2 and 3) | 27.4k, 37.1k | 22.2, 13.8 | 33.4, 20.9 |
| Aged, without the admission limit (run 3) | 47.1k | 12.1 | 17.1 |

- **The map outgrows the record cache.** `tools/benchmark.py` sets `cache_size=128M` for the gateways' sake, but on all nodes. A meta
  server divides it among four groups, so a shard has 16 MiB for records and 8 MiB for RocksDB, a twentieth of the default there.
  Each random write adds extents. The profile gains RocksDB's lookups, `memcmp`, and the write-back of evicted records.
- **The admission limit seems to amplify it** (one run): a slower leader lowers the limit.
- **Compaction** costs the stores 3 to 5 µs per operation, and 3 to 7% of the rate.
- **Preloading was the wrong suspect.** It is where the misses are paid; without it, they are paid when entries apply.
- In one more run, aging cost 14% of the reads/s, 5% with the default cache, and 8% in release 0.1.

This reproduces a fall of 14 to 26%, not the 43% of the quiet run. That run's stores reached 20 GiB, so its disk may also have been
throttled, which was not tested. Nor were the scans off the loop and the bound on tombstones switched off. Nothing was changed. The next
step is to limit only the gateways' caches in the benchmark, and to let a meta server's shards share one budget, since the busy one
gets a quarter while the others are idle.

Aging in an open loop of 16,000 writes/s, where about 10,000 were possible, ended with 2,700 to 6,300 failed writes in three of seven
clusters, and no wrong answer. Those were the three without compaction or preloading. Sessions had changed gateways, and reached their
limit of 16,384 results behind one unfinished sequence. Why that sequence took so long was not examined.

## Outdated maps and fragmented ranges

**A cached map was dropped only if every store said that an object is missing.** Compaction revokes no lease, and a dead store
says nothing, so a leased map could fail for ever. Now any payload error drops the map.

**A range of millions of extents** was first asked for whole, twice, and the leader listed and encoded all of it before the frame
limit refused it. A 4 MiB read of 1.2 million extents took 3 s, and the read of 1.5 million that was reported failed with EIO.
Now an answer has at most 262,144 extents, counted before they are listed, and `FragmentedReader` reads pages of that many bytes.

- Pages are cached as bytes, so a retry continues a read that outlasted the client's timeout.
- All pages are validated in one batch, which has one version. Checking afterwards that the whole range is unchanged, as before,
  never succeeds beside a steady writer.
- Splitting the read in the client would have been simpler, but fails for hosts of release 0.1 and needs a pin to stay atomic.

1.1 million extents now take 2.1 s, and `test_fragmented_files.py` 31 s instead of 93 s (one run each, busy machine).
Writing such a file is still slow: an insertion moves the extents behind it in its chunk.
