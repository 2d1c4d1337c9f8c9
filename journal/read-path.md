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
