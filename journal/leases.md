# Cache coherence: validation, and leases whose term only the client measures

## Problem

120 gateways cache maps, and 150,000 writes per second change them. Telling every gateway about every write is 18
million messages per second. Not telling them serves stale reads.

## Validation

A gateway asks the leader, in batches, whether its cached maps still hold. Writes cost no coherence traffic, and no
clock is involved. The price is three round trips on every read (client, gateway, leader, follower). On a live mount
the kernel may cache nothing, so each path component pays that twice: a LOOKUP and a GETATTR. The tag `baseline` works
this way.

Reasoned, not measured: a per-inode interval tree of cached maps. A flat LRU keyed by the aligned offset of the read was
chosen instead, because a hit is one hash lookup and a neighbouring write does not invalidate it. Maps that cannot change
(snapshots, leased inodes) are fetched per MiB.

## Leases

| Question | Options | Choice |
|---|---|---|
| Who measures the term? | Each level passes on what remains of its own term, and requests carry the sender's clock so that a server notices that its own stood still. Or only the client measures. | Only the client. The first option has no baseline for a client that it has never seen, so a gateway that wakes with a frozen clock could still answer it wrongly. In the second, a relay answers a renewal only after an upstream renewal that began later, and uses its leases only for a client that says it is within its term. Causality replaces the gateway's clock. |
| Revoke before the append, or after the commit and before the acknowledgement? | After the commit, the changed keys are known exactly. | Before. Otherwise one reader can see the new value and a later one the old, unless all reads of the volume wait for the revocation, and a new leader would have to stop reads too. |
| How are revocations delivered? | The leader calls the holder, or the holder long-polls. | Long polls, because clients have no server, and one protocol then serves leader to gateway, gateway to client, catalog to site and site to client. |
| What is leased? | Whole inodes, or hashed keys. | 64-bit keys: one per inode, one per directory entry, and one for an inode's permissions alone. A cache entry keeps the stamps of its keys, so a revocation erases one table entry and searches no cache. |
| Absent names | A key per name, or the directory's key. | The directory's. With a key per name, the lookup before every create would take a lease that the create then has to revoke. |
| When does a client renew? | Always, or after an offer. | After the leader has marked an answer as leasable, and until 60 s without use. Otherwise 6,400 sessions on a busy volume would send 32,000 renewals per second for leases that they never get. |

Revoking before the append means predicting an entry's keys. Unlink and rename change the inode behind a name, which an
unapplied rename may still move. The first idea, to rely on the quiet period being longer than any commit, makes safety
depend on timing. Instead a change marks its keys again when it has applied, and a key is leased only if its last mark
precedes the start of the oldest unapplied change by the quiet period.

The first read cache accepted a block only if its reply carried a grant. A hash collision with a busy key then made the
leader refuse grants for a file that the client already held, and every read would have wasted its whole read-ahead. A
block is now valid if the client still holds the lease, within its term, after the reply has arrived.

## Costs

- A holder that is paused or killed delays the first write to each of its keys by up to 0.8 s. It also delayed the
  mutations batched with that write, until those were [answered separately](watches.md).
- A new leader delays writes until 0.8 s after its voters last heard a leader, so the election counts toward the wait
  (`failover.md`). The term is that short to keep failover under 2 s. A group's first leader skips the wait.
- A key is leased after a quiet period of 0.1 s, which doubles up to 2 s while changes keep revoking it.
- Freshness assumes that the client's clock does not stand still. `--no-leases` removes the assumption.

## Model

`specs/read_leases.pml` has 668,117 states and no violation. It fails without the revocation wait, the takeover wait or
the count check on grants, with a term that starts at the reply, and with a relay that acknowledges before its clients.

## Measured gain

`baseline` and the commit that added leases, alternating on an idle 32-vCPU machine. No run had a wrong answer.

| | Validation alone | With leases |
|---|---|---|
| Render wave, tasks/s | 36.6, 52.7, 50.9 | 60.2, 68.2, 58.4 |
| Cold start p99, ms | 430, 403, 388 | 97, 107, 219 |
| Machine CPU per task, ms | 250, 183, 188 | 154, 140, 157 |
| Of which meta servers and sites (median) | 39 and 20 | 18 and 6 |
| Peak load, reads/s | 128,098, 123,573, 121,006 | 129,498, 115,503, 109,840 |

The peak load writes to the volume that it reads, so it gets no lease and gains nothing; its median is 7% lower, with
overlapping ranges. `render-wave.md` has the later changes to the quiet period.

## Validation, leases and broadcast at 120 gateways

`farm_benchmark 120 12 0 6400`, in the simulator: up to 1 ms per transmission and no CPU cost, one seed, 5 s per pattern.
Each of 6,400 clients reads or writes 4 KiB about once per second. A message is one socket write by any node or client,
background traffic included. Broadcast is commit a5b3856 (reverted by aee2d83): gateways may cache every map at once, and
a write waits until every gateway has acknowledged its invalidation.

| Traffic | Mechanism | Messages, kB per operation | Leader's messages/s | Invalidations per write | Read p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|---|---|---|
| 256 files, 0.1% writes | Validation | 6.8, 6.6 | 9,957 | 0 | 4.1 / 6.7 | 6.9 / 8.4 |
| | Leases | 21.7, 7.2 | 12,889 | 81 | 5.0 / 11.0 | 10.2 / 11.9 |
| | Broadcast | 22.2, 7.3 | 13,918 | 120 | 5.1 / 11.0 | 10.2 / 11.3 |
| 256 files, 10% writes | Validation | 9.2, 9.9 | 11,478 | 0 | 5.2 / 7.1 | 6.3 / 8.7 |
| | Leases | 22.5, 10.4 | 15,024 | 0.8 | 5.2 / 10.2 | 6.4 / 10.5 |
| | Broadcast | 51.8, 11.9 | 114,719 | 120 | 8.7 / 11.5 | 9.7 / 12.6 |
| One file, 10% writes | Validation | 9.1, 10.0 | 11,421 | 0 | 5.2 / 7.1 | 5.9 / 8.0 |
| | Leases | 21.5, 10.4 | 13,462 | 0 | 5.2 / 7.2 | 5.9 / 8.1 |
| | Broadcast | 45.8, 11.0 | 106,459 | 120 | 5.0 / 9.4 | 12.1 / 38.8 |
| One file, no writes | Validation | 6.1, 5.2 | 9,939 | | 3.7 / 5.4 | |
| | Leases | 14.4, 1.5 | 5,404 | | 0 / 1.4 | |
| | Broadcast | 14.4, 1.4 | 5,402 | | 0 / 0 | |

A write to a file whose holder (a client) is paused took 6 ms with validation, 786 ms with leases and 785 ms with broadcast.

With 30 gateways and 1,600 clients, the invalidations per write in the three patterns were 30, 30 and 30 with broadcast,
and 22, 5.4 and 0 with leases. So broadcast grows with the gateways on every write: at 640 writes per second its leader
already sends ten times the messages. With leases a busy file costs nothing per write. **The rare write to a file that
many gateways have read does grow with their number**, one revocation per holder; the quiet period bounds how often.

The wrong guess was that leases would win the first pattern. A client that reads once per second from 256 files hardly ever
reads one twice, so it pays five renewals per second, and a query for the file's size, for no hit. Leases pay for hosts that
reread, as in the render wave above. A client that stops renewing when its hit rate is low has not been built.
