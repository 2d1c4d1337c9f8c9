# Reading releases from gateways while a site queues

This is a design. Nothing of it is built, and its gains are estimates.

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

## Design

- A release consists of snapshots, which a gateway can already read. A new request names the channel. The gateway checks the
  host's grant for it, and confirms with `ListChannels` that the view belongs to one of its releases.
- A host whose reads queue at its site sends data reads to one or two near gateways, while those answer sooner. It stops when they
  queue too, because live volumes come first. Any failure falls back to the site. Names and `current` stay with the sites.
- On the same signal the host stops guessing and asking for advice. Today it goes on until a site refuses a guess.

Eight servers would allow about 130 tasks/s, less the gateways' misses. The hosts' 160 vCPUs, at 1.45 s per task, allow 110.

## The machine that did not finish

Three waves lacked one machine's report. It was the same VM each time: with default options, with `--no-prefetch` and with
`--share-cache`, each on a new cluster. On a second slice, one VM was late with its mounts in four waves. That points to starved VMs
and not to a hang in a mount, but no stacks were captured.
