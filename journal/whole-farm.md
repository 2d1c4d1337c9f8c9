# The whole farm: the wave, a release, the peak load and faults

## Question

[A quarter of the farm](quarter-farm.md) ran every step without a wrong answer, and [the wave](farm-wave.md) has run with 6,400 hosts. Neither shows
what grows with the number of servers under the peak load: each gateway's objects and reads spread over four times as many stores, one leader has
120 links, and a fault moves thousands of sessions at once. With 6,400 hosts, 120 gateways, 120 stores and 40 sites on one volume:

1. Is the cold wave at least 80% of linear, against a twentieth of the farm with the same cores per host and role?
2. Does a release reach every host within 2 s of its activation, beside transactions and with a site down?
3. Does one volume carry 1.5 million reads and 150,000 writes per second, with which latency, and which resource ends it?
4. How long does that load stall when a gateway pauses, the leader loses power, a minority is cut off or a rack is destroyed? Is anything that was
   acknowledged lost when all servers lose power?

A machine of this test bed sends about 30,000 packets per second, whatever its cores, and the quarter's machines with two gateways had reached that. So
each gateway gets its own machine. The smallest cluster with those counts has 243 machines and 1,004 cores. The twentieth runs first, on 15 of them, and
rehearses the scripts.

| Machines | In the twentieth | Cores each | Each runs |
|---|---|---|---|
| 3 | 3 | 8 | A meta server |
| 120 | 6 | 3 | A store and a gateway, in 8 racks (6 in the twentieth) |
| 20 | 1 | 6 | 2 sites |
| 100 | 5 | 5 | 64 hosts |

The machines are VMs whose network is a tunnel in user space. Every figure is from one run of `tools/farm_wave.py`, with the options of
[the earlier wave](farm-wave.md). The load has its own cluster on the same machines, with 16 MiB of cache per gateway and a volume of 4 GiB, or 200 MiB in the twentieth.

## Commit 6f942216

No run had a wrong answer or an error, and no acknowledged write was lost. The rates and latencies missed their goals.

### The wave and its release

| | Default: twentieth | Farm, with one site down | Recommended: twentieth | Farm |
|---|---|---|---|---|
| Tasks that began within the 30 s | 924 | 12,370 | 927 | 15,500 on 94 machines |
| The same per host, of linear | | **67%** | | 89% |
| The last task has ended, s | 39 | 100 | 40 | 54 |
| Tasks per second until then | 23.6 | 124 | 22.9 | 289 |
| The same per host, of linear | | **26%** | | **67%** |
| Cold start: median, slowest, s | 4.2, 7.3 | 5.8, 38.6 | 3.4, 5.3 | 3.2, 10.0 |
| A read of a tile, mean, ms | 10 | 20 | 11 | 13 |
| The hosts' CPU time per task, ms | 858 | 1,275 | 866 | 986 |
| Stolen from the machines of stores and gateways, % of the time that they wanted | 11 | 26 | 16 | 26 |

Four machines decide the default wave's rate: without them it is 228 tasks per second, and ends after 53 s. The slowest machines lost 60% of their CPU
time. Six machines were still busy with the first wave, missed the start of the second, and are left out of it.

The release was staged in 12.6 s, beside 19 commits of transactions. Half of the hosts resolved it within 0.96 s of the start of its activation, 99% within 1.29 s,
and the last after **2.10 s**. Without those four machines, the last took 1.61 s. None went back or read a mixed texture set.

### The peak load

| Load | Operations per second | Reads: p50, p99, ms | Writes |
|---|---|---|---|
| Twentieth, open loop | 2,000 | 5, 15 | 11, 22 |
| | 82,500, its share of the peak | 27, 84 | 36, 90 |
| Twentieth, closed loop | 129,000 | 43, 210 | 52, 218 |
| Farm, open loop | 10,000 | 17, 61 | 18, 65 |
| | 500,000 | 90, 445 | 71, 445 |
| Farm, closed loop | **538,000**, which is 21% of linear | 155, 1,242 | 130, 1,107 |

I had guessed that a machine per gateway would double the packets that are available. It did not: these machines sent 11,000 to 15,000 per second, at about 50 µs of the
tunnel's CPU time for each one sent or received. So the packets per operation decide the rate, and they grow with the farm.

| Closed loop | Twentieth | Farm |
|---|---|---|
| Writes to sockets per operation: gateways; stores | 0.47; 0.06 | 1.35; 0.49 |
| Reads per message from a store | 9.1 | 1.5 |
| Hits of the gateways' payload caches | 44% | 19% |

- Each gateway reads from all stores, so the replies of stores arrive one by one, and so do those to a session. A cache cannot help: with 120 gateways, a hot block is
  rewritten 12 times between two reads of one gateway.
- The gateways admitted 456 of their 1,170 requests, and the others waited for 133 ms on average. The limit falls when the waits downstream grow, which makes the batches smaller.
- The leader's loop had 78% of a core at 49,000 writes per second, and its three query loops 60 to 73% each, mostly to replay changes.
- `batch_delay = "5ms"` on stores and gateways gained nothing: 469,000 on the 105 machines that were left after the faults, during their repair.

### Faults

| Fault at 300,000 operations per second | Longest request in the majority, s |
|---|---|
| None | 1.0 |
| A gateway pauses for 30 s | 1.1 |
| The leader falls silent and loses power, during that pause | **3.5** |
| A rack with a meta server, and 320 hosts, are cut off for 9 s | 1.8; the end of the partition is hidden by the minority's requests |
| Another rack is destroyed | 2.3 |

Afterwards every block was compared with the 2,101,390 acknowledged writes. Then all servers lost power under 200,000 operations per second, and restarted
without that rack and the leader's meta server. Nothing was served for 13 s, which includes the restart's commands. The oldest requests took 34 s, and the rate was uneven
for 10 s. None of 817,210 acknowledged writes was lost.

## The second run

The question for the same cluster: do [the pacing of packets](packet-pacing.md), [the leader's larger batches](leader-packets.md) and the fixed groups of gateways for release
reads remove the growth of packets per operation, and does a backlog now move after an outage? One machine shows their counts for one gateway, under an artificial
limit, but not whether 120 gateways that pace themselves stay stable and right during faults.

## Commit fc05ccf2

No run had a wrong answer or an error, and no acknowledged write was lost. [Scaling](../docs/scaling.md) has the figures. Nothing got faster.

| | 6f942216 | fc05ccf2 |
|---|---|---|
| Default wave: tasks; per second | 12,370; 124 | 12,407; 122 |
| Recommended wave | 15,500 on 94 machines; 289 | 14,901 on 99; 231 |
| MB that stores and gateways receive per task: default; recommended | 11.6; 9.8 | 9.8; 8.2 |
| A create, median, ms | 64; 69 | 138; 176, while the meta servers lost half of the time that they wanted |
| The last host resolves the release, s | 2.1 | 3.7 |
| Twentieth, tasks per second: default; recommended | 23.6; 22.9 | 10.7, with one machine that lost 60%; 23.8 on the other four |
| Twentieth, closed loop | 129,000 | 88,000, with a store's machine that lost 61% |
| Longest request: the leader's power loss; a power loss of all servers, s | 3.5; 34 | 4.6, and 42 [after its return](bugs/servers/overload-after-failover.md); 37 |

The peak load took four attempts:

| Leader | CPU time stolen from it | Read p50 at 10,000 per second, ms | Closed loop |
|---|---|---|---|
| The first meta server | 50% | 44 | 364,000; 370,000 with three times the depth |
| Another, after `volume move` | 40% | 99 | 330,000 |
| With `meta.max_batch_rate = 1000000`, which turns `CongestionPacer` off | About 50% | 82 | 299,000 |
| A new machine | 17% | 19 | 478,000 |

A meta server that had not been replaced lost no time while the other machines were stopped, so these VMs probably take it from one another.

**My diagnosis of the first run was wrong.** I took the packets per operation for the limit, because they had grown the most. But the leader's loop was 78% busy at 49,000 writes per second then, 79% at
43,000 with `batch_delay`, and 86% at 44,000 now, where a committed entry waited 150 ms to be applied and the stores' machines were a third idle. That is 16 to 20 µs per write, against 8 to 9 in
`leader_benchmark` on a large machine. In the first run's profile, applying changes was half of that loop, and writing the log and checkpoints a fifth. The next change belongs there, or in dividing a volume's
map among loops. Pacing left the gateways at 1.2 writes to sockets per operation.

## Pacing, on the same machines

The second run was slower than the first in every load, on machines that lost more CPU time, so it does not show what the pacing of links does. The question for a twentieth of the farm,
without its site: at the same load and on the same machines, alternately, is the new build faster or slower than 6f942216?

Neither. The new build was commit fb564470, the meta servers and load machines had 4 cores, and each run took 7 s.

| | 6f942216 | fb564470 |
|---|---|---|
| Closed loop, thousands of operations per second | 88 / 107 / 109 | 90 / 107 / 112 |
| Its read p99, ms | 285 / 164 / 197 | 327 / 222 / 256 |
| 60,000 per second: read p50, ms | 38 / 44 / 32 | 43 / 36 / 30 |
| Read p99, ms | 84 / 138 / 86 | 103 / 80 / 124 |

So the second run's losses are probably its machines'. Pacing stays, because it gains a quarter [where packets are the limit](packet-pacing.md), and costs no throughput here. Its p99 at saturation was
15 to 35% higher in each round, in two of which its machines lost more CPU time.
