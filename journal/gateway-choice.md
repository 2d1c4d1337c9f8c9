# Which gateway a session uses, and which store a read uses

## Problem

With sessions on random gateways and objects on random stores, every gateway talked to every leader and every store. From
15 to 120 gateways the responses per message of a store fell from 6.2 to 2.3, the gateways' cache hits from 27% to 9%, and
the throughput to 62% of linear. Sessions also stayed on a slow gateway. `scaling.md` describes the machines; each figure
here is one run.

## Options

| Option | Verdict |
|---|---|
| Delay the reads to each store until a few have collected | Reasoned: a link carries about 130 reads per second, so two per message cost 16 ms |
| Each gateway prefers a third of the stores | Reasoned: every object would take three page caches, and the fan-out stays quadratic |
| Rendezvous hashing of volumes onto gateways | Reasoned: 18 volumes with 8 gateways each leave 30% of 120 gateways unused and overlap on others |
| Clients compare the round trips of probes | Reasoned: under overload any fresh connection looks faster than one with a backlog, so all would move for ever |
| Each shard has a range of home gateways, and gateways advise from the loads that the catalog relays | Kept |
| A gateway's small objects are read from its home stores | Kept, for a small gain |

## Home gateways

15 gateways, 3 shards, 56 store processes on 8 machines, 206,250 operations per second offered, in consecutive runs:

| | Sessions spread evenly | Home gateways |
|---|---|---|
| Cache hits per read | 30% | 48% |
| Puts per store | 246 per second | 120 |
| Messages of a meta server | 3,929 per second | 2,633 |
| Read p50 | 84 ms | 66 ms |

Both runs had a p99 of seconds, for two reasons that were fixed together, after which it was 132 ms on another cluster:

- The request for advice waited in the same connection as the backlog that it should have relieved, and timed out. A client
  then asked another gateway after 400 ms. That was removed again once such requests bypassed admission.
- A gateway admitted 1,024 requests. At a latency of 75 ms that is 13,600 per second, just below the target. The limit is
  now a setting, and the runs use 4,096.

In the simulator, with 120 gateways and 3 shards, a write to a file that 6,400 hosts read revokes 40 gateways' leases instead of 120.

A weakness remains: the load is the number of requests in progress, so a slow leader makes its home gateways look busy,
and its sessions spread to gateways that cannot help. In one run with a slow meta server the cache hits were 38% instead of 48%,
which suggests it.

## Home stores

15 gateways and 48 store processes on 6 machines, at the same load:

| | Without | With |
|---|---|---|
| Packets sent per store machine | 9,089 per second | 8,205 |
| Hedged reads per gateway | 120 per second | 55 |
| Read p50 / p99 | 56 / 147 ms | 47 / 126 ms |

The guess was a much larger gain. The likely reason is that recently written blocks, which home stores concentrate, are
those that the gateways' caches hold anyway. Misses go to prefilled and compacted objects, which are spread over all stores.

## Failover

A client tried gateways one at a time, 0.7 s each, so with a fifth of them cut off some of 5,500 sessions stalled for 4.5 s.
It now probes up to twelve, 50 ms apart. The majority's longest stall in a partition was then 3.7 s.

The first version probed after every failure. When all gateways were restarted under 6,400 sessions, slow handshakes started
further probes, the machine had 39,000 connections, and the clients had not recovered after a minute. Probes now start only
when a server falls silent after 10 s without a failover, and the same test's longest stall is 2.6 s.

## Slow servers

Clients stayed on a gateway that ran for 20 ms in every 420. Its silences were below the 700 ms that start a failover. Its
requests waited in the sockets, where it does not count them, so its load did not show the fault. Sites give no advice at all.

| Option | Verdict |
|---|---|
| A shorter silence timeout | Reasoned: busy servers would be taken for dead ones again |
| Compare the latencies of operations | Reasoned: a slow leader or store would move every client, to no gain |
| Servers report their own stalls | Reasoned: it misses a slow link, and the advice comes from the slow server |
| Clients compare probes, now that these bypass admission | Kept |

Only a slow operation starts a probe, and only a slow probe a comparison. That takes the medians of five simultaneous probes of
two servers, so one pause, a handshake or a slow client moves nothing. Comparisons that find no better server back off to 16 s.
A client repeats the comparison before it returns, and before it follows advice, since a deserted gateway has the lowest load.

## Spreading after a failover

Each client fails over to a random gateway, which is even only for many sessions and equally loaded gateways. Advice corrects
the rest, but clients with `--gateway`, as are those of `rowan bench load`, never asked for any. They now do while they are
away from the gateway that they named. In the simulator, the less busy of two remaining gateways had 5 of 32 sessions after the
failover, and 9, 13 and 14 after 5, 10 and 15 s. Advice ignores the remaining difference. That is slower than the 5 s in which
the p99 should recover; faster moves were not tried, because the loads are a second old.

Displaced sessions now ask every 200 ms for 5 s. That alone gave 10, 11, 11, 12 and 13 sessions in successive seconds, and then
no move for 11 s. The probability of a move is now half of the relative difference in load, with the same cap of 0.2, and
one candidate is always another gateway. The fourteenth session then arrived within 5 s.
