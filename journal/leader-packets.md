# The packets of a busy leader

## Problem

With 1,600 hosts in one directory, a create took 235 ms after [the commit pipeline](commit-pipeline.md), against 94 ms before it ([quarter-farm](quarter-farm.md)).
The leader's quorum round had risen from 5 to 37 ms, and it put 1.6 mutations into an entry. The query loops' wake-ups were the suspect.

That was a wrong guess: a quorum round passes no query loop. It does pass the leader's network, and those machines manage 25,000 to 35,000 exchanges per second.
Nothing bounded the leader's packets near that:

- Each query loop had its own `BatchPacer`, so the bound was up to eight times `meta.max_batch_rate`.
- A commit gives up its slot after 20 ms, so a slow leader got more commits in flight instead of larger ones.
- Each step sent its entries at once. A loop that has given its sockets to query loops takes a step for nearly every commit, which then costs four more packets.

Raft's messages wait in the same queues as the gateways'. So a request waits there four times, and a validation up to six.

## Reproduction

A network namespace, in which an HTB class limits the leader's packets to 3,500 per second in both directions together (`overhead 60000` makes it count packets). That is
about a seventeenth of those machines, so `meta.max_batch_rate` was 1,200. 160 real mounts on 8 gateways create, write, rename, read and remove files of 16 KiB in one directory, with
pauses of 0.1 s. The symptoms were the same: a quorum round of 33 ms, 1.6 mutations per entry, and a create of 140 ms.

## Changes

Each row is one run of 6 s. The machine had two to four runnable threads per core, but the limit on packets decides: repeated runs differed by 2%.

| | Tasks/s | Create, p50 / p99 in ms | Quorum round, ms | Mutations per entry | Raft's messages per operation |
|---|---|---|---|---|---|
| Before | 224 | 142 / 222 | 33 | 1.6 | 0.75 |
| `CongestionPacer` | 317 | 97 / 168 | 18 | 6.0 | 0.41 |
| Also, at most six messages with entries per replication time | 320 | 96 / 181 | 18 | 5.9 | 0.38 |

`CongestionPacer` counts the batches of all loops. While quorum rounds take longer than the shortest one (`RoundMeter`), it asks the gateways for intervals of up to three
times that excess. It never goes below a quarter of `meta.max_batch_rate`, so it does not affect a small cluster or an idle commit.

The second change gains little at this scale, where entries are 4 ms apart anyway. In the simulator, with 32 gateways, it took Raft's messages from 3.5 to 1.7 per commit.

## Not chosen

| Option | Why |
|---|---|
| A lower `meta.max_batch_rate`, for all loops together | Reasoned: on a network without that limit, every request of 120 gateways would wait 12 ms. |
| An interval in proportion to the whole round | Reasoned: it would delay a cell whose members are far apart, although nothing queues. |
| At most four unacknowledged messages per follower | Reasoned: they leave in a burst, after which entries wait for a whole round trip. |
