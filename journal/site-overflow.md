# Reading releases from gateways while a site queues

## The roofline counts messages too

A site's VM on the farm slice sends at most 590 MB/s in large replies, or answers 35,000 short exchanges per second. If both use one
resource, the tunnel, a message costs as much as 17 KB. Two runs with 2 sites:

| Per task | MB from sites | Messages | Predicted tasks/s | Measured |
|---|---|---|---|---|
| Default options | 23.8 | 1,050 | 28 | 25 |
| `--no-prefetch` | 20.7 | 912 | 33 | 30 |
| Only distinct bytes, and one message per miss | 17.5 | 750 | 39 | |

So the sites' network is about 90% busy, which explains a miss of 11 ms where a round trip takes 3. Their CPUs use under 3 of 8 cores.
Prefetching adds 15% to both bytes and messages, which accounts for most of its loss. It does not explain the loss of a half with
forty shots, a single pair of runs in which the sites lost 34% and 18% of their CPU time to other guests.

2.5 times cached MooseFS is 45 tasks/s. Removing all waste does not reach that, and a tile's neighbors cost more in bytes than they
save in messages. Meanwhile each of 6 gateways sends under 10 MB/s.

## Options

Only the last of each group was built. The other verdicts are reasoned.

| Source | Verdict |
|---|---|
| The stores, with permits from the site | The site still handles a message per read, which is half of its load, and the read takes two round trips |
| Other hosts | Built as `--share-cache`. It opens a port, and so cannot be the default. |
| Gateways | They already read snapshots and cache payload. They only need to know which snapshots a channel has. |

| Signal | Verdict |
|---|---|
| The site's vote of late connections (`spare-capacity.md`) | Needs 8 ms of queue, and says nothing about the gateways |
| The site's response time above a threshold | Also rises when the host's own link or CPU is the limit, where a gateway does not help |
| The ratio of the two response times | A limit in the host affects both. A busy gateway repels releases by itself, which protects live volumes. |

A gateway's share is 1 - (its time / the site's time)^4, drawn for each read. Always taking the faster would leave the other's
estimate stale, and move all hosts at once. A sample is divided by 1 + (the host's bytes in flight to that server) / 256 KiB, so that
a host's own prefetches do not look like a queue.

Rendezvous hashing assigns each MiB of a file to one gateway. On the slice the gateways then fetched 0.12 bytes for each byte that they sent.

## Results

On the slice, one run each on one set of machines, in this order:

| | Tasks/s | Slowest cold start, s | Slowest first task, s | MB per task from sites; gateways |
|---|---|---|---|---|
| Default | 70.0 | 3.4 | 10.3 | 8.5; 12.9 |
| `--no-prefetch` | 67.2 | 3.3 | 9.9 | 9.3; 10.0 |
| `--no-gateway-reads` | 33.4 | 6.3 | 19.4 | 23.3; 0.9 |
| Cached MooseFS | 16.8 | 21.2 | 27.4 | |

On one machine, with 32 hosts and 35 MB/s per server, the default made 8.0 tasks/s and `--no-gateway-reads` 2.4.

With 8 hosts on 4 sites and `--shape light`, alternating, the default made 21.9, 23.0 and 22.4 tasks/s, and `--no-gateway-reads` 22.6, 21.9 and
22.8. The first pair's gateways sent 0.14 and 0.12 MB per task, so an idle site keeps its reads. That was before the next change.

## When guesses stop

Guesses first stopped for 3 s whenever gateways took 40% of a host's reads. Hosts still received about 3 MB per task more than with
`--no-prefetch`, probably those whose share stayed below that limit. With `--shape small-cache` that made 53 tasks/s against 63.

| Slice, one shot | MB that hosts receive per task | Tasks/s |
|---|---|---|
| 40% and 3 s | 27.0, 26.5 | 64.8, 67.1 |
| 20% and 8 s (kept) | 23.7 | 65.1 |
| `--no-prefetch` | 23.4, 23.6 | 70.9, 65.1 |

The waste is gone, but these runs cannot show a gain in rate. With forty shots the kept rule made 133 tasks/s against 111, in one pair;
`--no-prefetch` made 122 on other VMs. `small-cache` has not been run again.

## What failed: guesses through the gateways

The servers have bytes to spare and tasks wait for round trips, so a host could fetch what its misses have already paid for, even at a
saturated site. One run each, on one set of VMs whose rates varied by more than the effects:

| Rule | Tasks/s | MB received per task | Time for small files over that for tiles |
|---|---|---|---|
| None; the first wave on these VMs | 53.4 | 28.4 | 0.34 |
| All of an aligned 2 MiB after 16 misses in it | 54.6 | 43.2 | 0.39 |
| All small files of a directory after misses in a tenth of them | 74.2 | 26.8 | 0.27 |
| Both, with 12 misses | 57.6 | 44.2 | 0.32 |

The first rule adds half to the bytes and saves under a tenth of the tiles' time. The second seems to save a fifth of a phase that is a fifth of
a task, or 4%; most of its row's gain is noise, since the tiles got faster too. Neither was kept.

## A paused site

Slow frames extend the silence timeout to 5 s. A comparison with another site should end that wait, but it backs off for up to 16 s while
all sites are equally busy. That is the likely cause of the stall of 4.2 s. A host whose site has been silent for 0.7 s now asks another one
once, and leaves if that answers first. The longest call was then 1.4 s with default options and 1.5 s with sharing. The change was not
measured without the gateways' reads.

## What remains

- A first task takes 8 to 9 s in the median, because its misses are serial: 750 of them take 1.5 s at the least round trip.
- Sharing is now slower than not sharing, 0.76 times with one shot and 0.87 with forty, although it had `--write-back` too. A host's CPU per task
  rises from 1.0 to 1.7 s, and its messages from 1,400 to 3,200. A host could prefer gateways to its group while they do not queue.
- With 1,600 hosts and a killed site, one call took 2.8 s. Without a fault the longest took 1.7 s. The cause was not isolated.

## The machine that did not finish

Three waves lacked one machine's report. It was the same VM each time: with default options, with `--no-prefetch` and with
`--share-cache`, each on a new cluster. On a second slice, one VM was late with its mounts in four waves. That points to starved VMs
and not to a hang in a mount, but no stacks were captured.
