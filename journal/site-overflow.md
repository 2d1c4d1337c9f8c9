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

## The machine that did not finish

Three waves lacked one machine's report. It was the same VM each time: with default options, with `--no-prefetch` and with
`--share-cache`, each on a new cluster. On a second slice, one VM was late with its mounts in four waves. That points to starved VMs
and not to a hang in a mount, but no stacks were captured.
