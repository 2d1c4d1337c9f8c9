# Scaling to the whole farm

## Problem

Carry 1.5 million reads and 150,000 writes per second from 6,400 sessions through 120 gateways. `docs/scaling.md` has the
machines, the method and the results. All figures here are single runs, and the machines vary by up to a factor of two, so
differences under 10% mean nothing. No run had a wrong answer; the one run with errors is marked.

## Message counts, in the simulator

`farm_benchmark`, 6,400 clients with 1,000 held inodes each. With 1,000 nodes, before the changes, an idle catalog leader got
2,095 heartbeats per second and no store sent more than 16 messages per second: nothing grew with the square of the cluster.
All 6,400 sessions opened at once in 20 ms of virtual time, which leaves out TLS handshakes and CPU.

| Change (120 gateways) | Before | After |
|---|---|---|
| A connection with only long polls pending is pinged after 500 ms instead of 100 ms: messages per second of all leased clients | 78,380 | 37,970 |
| Session reports wait 250 ms for a batch, because each batch costs a quorum round: batches per second at the leader | 1,354 | 555 |
| The same: messages per second of the busiest idle meta server | 3,523 | 1,925 |

The second change has a cost: an idle client's report now lasts long enough to be pinged, so idle clients send 2,229
messages per second in all instead of 1,353.

Reasoned, not measured: `GarbageCollector::ReleaseInodes` asked the map about every held inode each second, up to 6.4 million
queries. It now intersects them with the list of unlinked inodes first; it still copies and probes all of them. The session
scan of `ExpiryMonitor` is 12,800 map entries per second, and was left alone. Reports still carry all held inodes (2.3 MB/s).

## Runs on separate machines before home gateways, in order

| Gateways | Change | Load | Reads/s | Read p50 / p99, ms |
|---|---|---|---|---|
| 15 | | 100,000/s, just after the prefill | 90,694 | 29 / 109 |
| 15 | | Depth 4,000 | 110,290 | 30 / 84 |
| 15 | Sessions share connections | Depth 4,000 | 110,991 | 30 / 84 |
| 15 | | Depth 3,000 | 92,858 | 26 / 64 |
| 15 | At most one write per 3 ms on a gateway's outgoing connections | Depth 3,000 | 98,882 | 24 / 62 |
| 15 | The same on all connections but Raft's | Depth 3,000 | 76,943 | 31 / 86 |
| 15 | The same with 6 ms | Depth 6,000 | 119,780 | 44 / 88 |
| 15 | | 20,000/s | 18,196 | 14 / 39 |
| 15 | | Depth 16,000, 5 s | 212,892 | 60 / 872 |
| 15 | 4 ms on all connections but Raft's | Depth 16,000, 5 s | 198,312 | 64 / 231 |
| 60 | | Depth 64,000, 6 s; 14 s | 577,834; 618,890 | 86 / 319; 88 / 235 |
| 120 | Leader-paced batches; event loops at nice -12 | Depth 100,000, 7 s | 941,059 | 86 / 277 |
| 120 | Sessions spread evenly; later suspicion of stores | 1,100,000/s, 8 s | 995,381 | 120 / 570 |
| 120 | | Depth 140,000, 300 s | 878,563 | 130 / 361 |
| 120 | Hedge budget | Depth 140,000, 30 s | 900,426 | 94 / 1,644 |
| 15 | Hedge budget; from the gateways' counters | Depth 17,505, 30 s | 181,800 | 50 / 990 |
| 30 | Hedge budget | Depth 35,010, 30 s | 332,790 | 65 / 1,023 |
| 60 | Hedge budget | Depth 70,020, 30 s | 597,527 | 82 / 822 |

The 15-gateway runs at the top had 4 vCPUs, 8 stores and larger caches. Short runs flatter: deletion starts after 5 s and
compaction later, and the 300 s run fell from 1,087,000 to about 965,000 operations per second once they had.

**Pacing every connection (dropped).** The guess was that the tunnel's packet rate was the limit. Pacing removed a third of a
gateway's packets and gained nothing. The first runs only looked saturated because the closed loop was too shallow for a
latency of 26 ms. Under real saturation the event loop batches by itself. The patch was ten lines and was not committed.

**Pacing batches at the leader (kept).** Two validations and four commits in flight per gateway let a leader's messages grow
with the gateways. A fixed interval per gateway would slow one busy host on an idle cluster, so the leader measures its rate
and names an interval in each response. It held 18 leaders at 7,100 to 8,000 batches per second with the setting at 8,000. Its gain
alone was not measured: no 120-gateway run was made without it, and the default of 20,000 is a guess for faster machines.

**An uneven load generator.** Each process used only 6 gateways, so the busiest gateway got 16,561 reads per second against
a mean of 7,835. Now it gets 9,384 against 8,288. The 60-gateway runs in the middle of the table have this flaw.

**False suspicion.** A store that was silent for 30 ms was marked suspect: 48 times per second and gateway. With 150 ms it
is 2 to 8 times.

**A hedging storm.** In the 300 s run gateways hedged 2,519 of 6,555 store reads per second, and each store served 19,957
reads. A budget of 2% cut that to 137 and 15,007, and the median from 130 to 94 ms. Throughput did not change, and the p99 rose
from 361 to 1,644 ms. The likely reason is that the closed loop's depth, no longer held by the stores, collects at the slowest gateway: the
same growing tail appears in the open-loop run at 1,100,000 per second. The budget is kept for the load that it removes.
The smaller clusters, which hardly hedge, have such tails too.

**Priority.** Event loops wait for a core 20 to 28% of the time, behind the tunnel. Nice -12 did not change that, and was dropped.

## Runs with home gateways, in order

`gateway-choice.md` describes that change. The 120-gateway runs also have the cheaper event loop and write path, so their
gain is not that change's alone.

| Gateways | Change | Load | Reads/s | Read p50 / p99, ms |
|---|---|---|---|---|
| 15 | Gateways of 2, 3 and 4 vCPUs | 206,250/s | 183,376 | 66 / 4,966 |
| 15 | The same | 50,000/s | 45,275 | 21 / 86 |
| 15 | The same, twice | 150,000/s | 136,257; 136,973 | 38 / 122; 37 / 436 |
| 15 | Event loops pinned to a core | 150,000/s | 138,798 | 38 / 1,023 |
| 15 | `SCHED_BATCH` | 150,000/s | 136,500 | 33 / 1,711 |
| 15 | `SCHED_FIFO` | 150,000/s | 136,551 | 34 / 94 |
| 15 | Advice from another gateway, 4,096 requests, smaller compaction bursts | 206,250/s | 188,112 | 44 / 132 |
| 15 | 48 stores | 206,250/s | 187,222 | 47 / 126 |
| 15 | The same with six validations in flight instead of two | 206,250/s | 187,217 | 49 / 138 |
| 120 | 56 load machines | Depth 140,040, 20 s | 1,684,075 | 71 / 164 |
| 120 | The same; **35,618 errors** | 1,655,000/s, 300 s | 1,495,431 | 120 / 22,549 |
| 120 | 80 load machines, on another set of machines | 1,655,000/s, 300 s | 1,504,540 | 39 / 96 |

**The load machines were the limit (the run with errors).** Each of 56 sent 29,600 unbatched requests per second, which is all
that its tunnel carries. The tail was per load machine, not per gateway: the best had a p99 of 222 ms and the worst 39 s, and
the best of one run was among the worst of the next. On 14 of them, some operations reached the 60 s I/O
timeout. Packet loss and TCP's backoff are the likely mechanism; retransmissions were not recorded in that run. The fault run on that
cluster had the same tail before any fault (longest operation 64 s, no failed load operation), and one overloaded host
could not read its release mount at all. With 80 load machines all of this disappeared.

**Wrong guesses.** The machines default to BBR, but Rowan's sockets already use Reno. Pinning and scheduling classes removed
the wait for a core only with `SCHED_FIFO`, for 4 ms of the median, and were dropped. More validations in flight gained nothing.
Gateways of 2 vCPUs carried nearly as much as those of 4.

**Compaction bursts.** A periodic step could send 24 MiB from a leader at once, and a leader sent 46 MB/s at a quarter of the
target load, with a read p99 of 86 ms. Steps now keep 512 KiB in flight. The gain was not measured by itself.

## Snapshot transfers that never end

A leader keeps 128 MiB of log for a follower. A transfer ended at the checkpoint at which it began, so a large busy shard would
have repeated it for ever.

| Option | Verdict |
|---|---|
| Keep more log | Reasoned: it is in memory, and an hour's transfer needs gigabytes |
| The receiver spools the log to disk | Reasoned: a second log format, and a long replay |
| Send the difference of two iterators | Reasoned: each pass scans the whole store, so it need not converge |
| Remember the keys that change behind the cursor, and send them again | Kept. It pins no RocksDB snapshot either |

A shard of 4.9 million files was rebuilt in one transfer of 43 s, ending 4,190 entries after its start. With the old code, 10.4 million
files had not been rebuilt after 60 s on a busier machine, when that run was stopped. One chunk is in flight at a time.

## Not done

- A gateway could ask a follower for its term in parallel with the leader, which would save one of a read's four round trips.
- Reads do not prefer the faster replica, and compacted objects have no home store.
- The closed loop at 120 gateways was not run on the same machines as the smaller clusters, so the 66% may include their difference.
- In the partition the majority's longest stall was 3.7 s. That run, and the one at twice the load, had 56 load machines and the
  first version of the failover probes.
- The default of `meta.max_batch_rate` is still a guess. With home gateways no run came near it.
- The render wave was not run on 1,000 machines, and growth only with 15 gateways.
- With 50 million files, the first of three restarts took 17 s to become healthy, 30 s after the fill's clients were killed and
  with a cold page cache. It was not investigated. The fill ran at 4,000 to 13,000 files per second, limited by the replicas' event loops.
- The stores' index bytes per object were not measured.
