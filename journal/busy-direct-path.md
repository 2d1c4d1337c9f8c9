# The direct path on a busy farm

## Problem

In a cold wave of 6,400 hosts, 50 to a machine, no store failed, but hosts logged over 55,000 times that a store had been silent for 0.3 s.
Round trips had a median of 5 ms and a p99 of 130 ms, and the servers' VMs lost a quarter of their time to other guests. A write of 256 KiB took
226 ms. Hosts received 9.6 MB per task from stores and gateways, where the frame has 4.2, and those received 14.8 MB where its fragments have 5.3.
Each host ended with about 40 TLS connections.

Every reaction to a late store added load. This list is from the code; the run does not show each item's share.

| Reaction | Cost |
|---|---|
| A fixed silence timeout of 0.3 s, on any of a group's 10 links | Writes pass the gateway, which sends each byte once more. The read is repeated there, outside the hedge budget. |
| A probe per link every 100 ms | With writes 226 ms apart, two more messages for each fragment, and 10 chances of that timeout per write |
| The first hedge delay of 100 ms, and a budget that starts at 32 | A frame has four reads, so a new host could repeat all reads of its first eight frames |
| A new placement group after a failed upload | 10 handshakes |
| Links close after 20 s, and a task took 19 to 31 s | 10 handshakes per frame, whose first MiB passed the gateway again |
| A second connection for bulk responses | One more handshake for each store that is read |
| An upload waits 0.7 s for its put | The put has two hops and a gateway's queue, and the p99 of a write was 1 s |

## Design

- **Timeouts follow the common latency.** The silence timeout is four times the *peak latency*, and a hedge waits for two peaks, or four during a handshake. The peak is the
  larger of the gateway's last response time and a decaying maximum over the stores, up to 0.5 s. A store's response counts only as far as the
  previous one of another store was late too, so one slow store is avoided as before.
- **A host keeps its group and its links**: after a failed upload, and for 10 minutes without one. Links that only read still close after 20 s.
  At 6,400 hosts that is 530 idle links per store, with 9 pings per second.
- **A probe every 400 ms** replaces the ping that such a link gets anyway. A failed upload makes all links answer a probe first.
- A store link has one connection, and an upload waits 2 s for its put.

| Option | Verdict |
|---|---|
| Mean plus four deviations, as in TCP | Reasoned: about 3% of the calls were late by 60 times the median, which such an estimate forgets between two of them. |
| No silence timeout, only hedges | Reasoned: a host whose budget is spent would wait seconds for a dead store. |
| The gateway's latency in the decaying maximum | Reasoned: a rack's loss takes a leader and a store together, and the failover would then delay the reaction to the store. So only the last sample counts, and none above 0.5 s. |
| Skipping the upload to one late store | Reasoned: k + 1 fragments suffice, but a host that is cut off from one store would leave every object to repair. |

## Cost, and what remains

A host that is overloaded when a store dies waits up to 1 s before it hedges, and 2 s before it avoids the store. A stopped store's uploads
queue on the host for 0.7 s instead of 0.4 s.

A host's first MiB and its writes during the first handshakes still pass the gateway. So does everything while the host counts as a
[slow link](slow-links.md), which a starved host can also look like. The connect timeout, which caused one in 27 of the failures, is unchanged.

`DirectPathTest` has the cases in the simulator.

## First handshakes

The next run of 6,400 hosts still logged 1.4 false silences and 0.4 connection timeouts per host. A handshake delivers no data, so the 0.3 s applied to all
of it, at a time when the host has no latency sample and ten handshakes compete. The connect timeout of 1 s then discarded the work. Now a link's first
probe gets 4 s and its first read 1 s, and a connection attempt lasts as long as the silence timeout of a call that waits for it. That this was the main cause is
inferred from the code.
