# Stalls when several racks are cut off

## Problem

`tools/benchmark.py racks` gave under 1.1 s for the loss of one of five racks. With two cut off, it gave 2.0, 0.8 and 2.5 s at only
4,000 operations/s, so the cause was a timeout and no backlog. The first farm's partition had stalled for 3.7 s.

The wrong guess was a host that fails over from one unreachable gateway to the next. Its probes prevent that.

One rack never takes a placement group's write quorum, but two take that of a third of the groups. A put waited 1 s for a silent store,
and only that failure, or a late read, made the store a suspect. So a gateway chose such groups for a whole second. Two such puts held both slots for small
objects, and with them every write of that gateway. It was then too late for a retry, so the host moved to another gateway, which could do the same.

## Options

| Option | Verdict |
|---|---|
| A shorter silence timeout for puts | Reasoned: overloaded stores would fail writes, which hosts then send again. |
| More slots | Reasoned: smaller objects, and the writes in the blocked puts still wait. |
| The catalog announces dead stores | Reasoned: it needs 3 s, and may be electing a leader. |
| A put suspects a store that has not answered a ping for 200 ms. The packer abandons a put whose group then lacks a quorum, if another group has one. | Chosen. If all stores are slow, no group is better, and nothing is repeated. |

The two parts were not measured apart: without the first, the second has no evidence before the timeout.

Longest write of 30 hosts in the simulator, with 4 of 10 gateways and stores and one meta server cut off (`StallTest`, four seeds), in ms:

| That meta server | Before | After |
|---|---|---|
| Leader | 2,784 / 1,747 / 1,287 / 2,025 | 948 / 898 / 862 / 977 |
| Follower | 2,711 / 1,737 / 1,726 / 1,730 | 1,345 / 1,244 / 772 / 780 |

Those runs retried only within 375 ms. The two above 1.2 s probably met a second group without a quorum, so that window is now 500 ms; its gain was not measured
by itself. With real processes, the three runs that had taken 2,020, 818 and 2,498 ms then took 1,121, 832 and 1,019.

The roofline is 0.9 s for an election, and 0.7 s for a host to leave a silent gateway.
