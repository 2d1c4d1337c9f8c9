# Probes that grew with the farm

Three reactions were harmless in a cluster of 13 nodes, and dominant with 120 gateways, 40 sites and hundreds of hosts. Times are from a
machine with a load average of 40 to 90, so only the counts are reliable.

## A stall of a gateway

One pause of 0.3 s made each host send 320 probes on three new connections, and each answer listed all servers (4.3 KB). A late ping started the
test for packet loss (`slow-nodes.md`), and a pause makes every host's ping late at once.

| Change | Gain by itself |
|---|---|
| A probe asks for an empty list | 4.3 KB less per probe. An old server ignores the flag, so no new method is needed. |
| The reference server is probed only after the suspect has lost a probe | A false alarm costs 100 probes and one connection, instead of 300 and three. |
| A test needs two stalls within 10 s | No test after a single pause. Repeated pauses still started one. |
| A late ping counts only if TCP has repaired a segment, or waits for an acknowledgement | No test after any number of pauses, also at gateways and in `status`: the kernel of a paused process acknowledges everything. In the simulator, four pauses cost at most 12 probes. |

Together: 196 probes per host before and 3.9 after, with 20 real mounts (`tools/benchmark.py farm-limits pauses --gateways 2`; one run each).

`slow-nodes.md` had rejected TCP's counters because only the sender sees a retransmission. But the ping that follows a lost reply arrives after a gap,
which the receiver counts. Not built: the server reports its own stall. It needs a timer on each of its loops, and explains nothing that TCP does not.

## The start of a release mount

Each mount connected to all 40 sites and sent 165 probes, to find the nearest.

| Option | Verdict |
|---|---|
| Probe a random sample | Reasoned: a remote office with 1 site of 40 would miss it 9 times in 10. |
| Widen the sample until a round trip is short | Reasoned: in a wave no round trip is short, so all hosts would probe all sites at the worst time. |
| TCP's round-trip time, which load does not change | Reasoned: a proxy on a WAN link ends the connection nearby. |
| A location in each site's settings | Reasoned: one more setting that is wrong by default. |
| Sites find their neighbors, and a host skips the neighbors of the sites that it has probed | Kept. A host probes 4 sites, and more only in locations that it has not seen. |

Load only lengthens a round trip, so a site keeps each neighbor for good, and retries the others at intervals of up to 5 minutes. The first version stopped
at the first local site. With sites of 0.4, which list no neighbors, a host then knew one near site instead of two; it now goes on until it knows four.

## `rowan status`

Every gateway and site probed every store and meta server, 2 to 109 times: 856, 11,411 and 74,240 probes with 38, 76 and 152 nodes.

Each now probes 20 of them. Half are fixed, so that three gateways probe every node, and half rotate, so that repeated commands see every link.
It adds up to 8 links that have stalled or have failed the last check, so a cut link that is in use shows at once, and stays listed.
The cost is that a cut link which nothing uses may need several commands to show.

| Step | Probes with 38, 76 and 152 nodes |
|---|---|
| The sample, with up to 8 timed probes per link and two tests for loss | 870; 3,816; 21,874 |
| 56 timed probes in all, and one test for loss | 1,092; 4,611; 12,623 |
| Stalls need TCP's evidence | 817; 2,800; 7,102 |
| Retransmissions that the peer reports as duplicates do not count | 849; 2,362; 5,430 |

The wrong guess was that the sample would suffice. On an overloaded machine nearly every link had stalled during the start, and so earned a test of 100 probes.
The second was that TCP retransmits only what is lost. Without any loss, that machine had retransmitted 100,139 segments, of which 99,316 were reported as duplicates: a busy peer delays its acknowledgements.

## Moves from slow servers

With 12,800 mounts and all servers overloaded, hosts left a "much slower" server over 2,100 times in 50 s. They do not herd, because each has its own order of the servers.
But nothing bounded the rate, and a move repeats the requests in progress. After one, a host now stays for 2 s, then 8, 32 and 60. That farm was not run again.

## Advised moves

On a quarter of the farm, probes were 8% of the gateways' requests under the peak load, and 17% in a wave of small tasks: 150,000 to 210,000 in each run.
Before a host followed advice, it tested the new gateway for packet loss, with 100 serial probes over a connection of their own. The machines differed in
speed, so sessions moved all the time. That these tests were most of the probes is inferred from the counts; hosts with slow calls also probe twice a second.

| Option | Verdict |
|---|---|
| A shorter series | Reasoned: 20 probes miss a loss of 5% one time in three. |
| Fewer moves | Reasoned: they had given the fastest gateway four times the load of the slowest. |
| Each host remembers its results | Reasoned: with 120 gateways, nearly every target is new to it. |
| A gateway tests its own link against two meta servers after stalls, and withdraws its load report while it loses packets | Kept. It also protects new sessions. A host still tests a gateway that has failed it. |

Until eight sessions had moved, the simulator counted 203 probes instead of 1,399. If only the path from the hosts loses packets, each host now
has to find that out once, by using the gateway.
