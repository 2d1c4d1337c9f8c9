# Slow nodes, and admission by measured queues

Figures are from the simulator unless they say otherwise.

## Elections on slow disks

The catalog once had no leader for 15 s on an overloaded machine. Its logs are lost, but the simulator shows a livelock that fits.
An election needs a log write of the candidate, and then one of a voter. Only the candidate's timer waited for its write. A voter
whose write outlasted the election timeout campaigned as soon as its vote had left, and so ended the election.

A voter's timer now waits too. While a member knows no leader, its timeout grows by four times its longest write, up to 4 s.
The table has the longest time without a leader in the minute after the fault: the median and the maximum of 40 seeds.

| Each disk operation takes up to | Leader killed: before | After | Leader cut off for 1.2 s: before | After |
|---|---|---|---|---|
| 0.5 s | 4.3, 8.7 s | 2.7, 6.4 s | 4.5, 16 s | 1.6, 2.7 s |
| 1 s | 17, 30 s | 5.2, 10 s | 30, over 60 s | 4.1, 12 s |
| 2 s | 53, over 60 s | 13, 21 s | Over 60 s | 8.6, 19 s |
| 4 s | Over 60 s | 30, over 60 s | Over 60 s | 27, 51 s |

## The bound of 16,384 results

By reading: a shard keeps a session's results from its lowest unfinished sequence on, and a client sent any number of mutations past
a delayed one. The shard refused the excess as unavailable, which causes failovers and uses up the retry budget that the delayed
mutation needs too. A client now waits until a sequence is within the bound. The original failure was not reproduced.

## Admission

The earlier limit (`admission.md`) took all latency above a learned baseline for a queue, and one limit served all shards.

| Option | Verdict |
|---|---|
| Lower the limit, and see whether the latency falls | Reasoned: one gateway of many cannot shorten a shared queue, so each would take it for a delay. |
| Include the gateway's own loop | Reasoned: the bound on starts per turn covers it, and reading excess requests does not shrink with the limit. |
| Leaders and stores announce the queues of their loops, disks and sockets, and each shard and payload path has a limit | Kept. In the simulator, 7,500 operations/s hold with 100 ms at all meta servers, and none takes 1 s. |
| Let the limit grow only when requests complete | Failed: 2,000 stalled requests left another host no request at all. |

The first draft (`ce2b1e4`) failed five simulation tests. Unchanged on top of the fixes in the last section, it passed all.
A site follows only the stores' queues. Its own disk gives no signal, so there the limit ends at a mean latency of 1 s.

Sessions left an overloaded gateway in two ways, each of which `ServerPoolTest` reproduces. A refusal after 2 s counted as a failure,
although other calls completed. And the probes waited behind the client's own backlog, so every other gateway looked faster.

## Slow nodes

A gateway probes the main loop of each meta server, which a leader's load does not delay. After five round trips that exceed three
times a peer's plus 25 ms, it reports that server as it would an unreachable one, so the existing majority rule and hysteresis apply.
Stores are compared in the same way, and `status` names slow nodes. In the simulator, with 100 ms at a leader, gateway or store, no
call takes 50 ms from 5 s on. The first version compared a store only after a read of 150 ms, and so never saw a delay of 100 ms.

A cluster with one gateway never hands over.

## Packet loss

Loss delays too few probes to move a median. In network namespaces with 5% loss at one node and 10,000 operations/s, the rate held,
but the p99 rose from 35 ms to 220 ms at the leader, and to 840 ms at a gateway. At a store, hedged reads hid most of it.

| Option | Verdict |
|---|---|
| A shorter retransmission timeout | Reasoned: the socket option needs a much newer kernel than the farm's, and the congestion window still collapses. |
| The kernel's count of retransmissions | Reasoned: only the sender sees it, so it needs a new message for each pair of roles. |
| Count late probes among the periodic ones | Reasoned: one probe per second needs a minute for three losses. |
| A late ping starts a series of consecutive probes | Kept. It costs nothing without a stall, and sees both directions. |
| Test the reference after the suspect | Between machines, the handover took 5.3 s. With both at once it took about 3 s. |
| Send the series over a link that other probes share | Failed: in the simulator, the series delayed the latency probes, and sessions left although all gateways lost packets. |

## What the new schedules found

The probes change every simulated schedule, and six older tests failed.

| Test | Result | Cause | Change |
|---|---|---|---|
| `HealthyHoldersKeepTheirLeasesWhileGatewaysAndLeadersFail` | One break | A deposed leader woke and proposed it. | A leader confirms its leadership first. |
| `SessionsLeaveASlowGatewayUntilItRecovers` | A session returned after 14 s | By reading: three of five probes fit around the bursts. | A move to a server needs four fast probes. |
| `BufferedStreamFillsTheLink/20` | 18.3 s, against 16 s | Transfers of every size ran at 1.7 of 2.5 MB/s, which fits a simulated socket window near 128 KiB. | That window grows to the bandwidth-delay product. |
| `FifthOfTheHostsFailsDuringReads/6` | 5.7 site copies, against 4 | By reading: a member without its site still answered probes, so its peers returned to it. | Its probes fail after a failed renewal. |
| `KeepsEveryPromise`, seed 185 | One object remained | A `CreateSnapshot` arrived 1 s after the test had deleted all snapshots. | The test deletes snapshots once more. |
| `PublishCompletesWhicheverLeaderOrSourceSiteDiesAtAnyStep` | No publish was active within 19 ms | Probably the sweep ends at about a publish's duration. | None; it depends on the schedule. |

Each change also alters the schedule, so a pass does not confirm the second to fourth causes.

## On separate machines

`docs/guarantees.md` has the method and the table. Each cell is one run at 28,000 operations/s. "Before" has the earlier admission and no test for loss.

| Condition | Before | After |
|---|---|---|
| 100 ms at all meta servers | At most 10,000 operations/s, and a p99 of 14 s after 15 s | The full rate, and a p99 of 755 and 900 ms in two runs |
| 5% loss at the leader | The full rate; a p99 of 200 to 300 ms in most seconds | Normal after 4 s, in two runs |
| 5% loss at a gateway | The full rate; a p99 of up to 1.1 s | Up to 436 and 294 ms; normal after 10 and 14 s |

The guess that a shared link made sessions slow to leave a lossy gateway was wrong: with a new connection for each test, they took 14 s
instead of 10. The sessions of one thread still left together, in groups 4 s apart. So the likelier cause is the trigger: a busy link
repairs most losses before a ping is late. Not tried: a test after any operation of 150 ms.

A first run offered 40,000 operations/s. With one of the three gateways delayed, the rate fell to 37,000, probably the limit of the other two.

In the second run, a session returned to the delayed gateway after 13 s. By reading, the loaded reference took 15 ms or more, so
100 ms were less than 8 times that. An optional move now needs a factor below 3, and no session returned in the third run.

With loss on every path, a simulated session still moved once, because one lost packet delays several of the five latency probes.
A comparison is now repeated if the reference has lately stalled too. That makes such a move rarer, not impossible.

## TCP's counters as the trigger

A busy link now also starts the test for loss when 2% of its segments are retransmitted or arrive after a gap. The receiver sees the gaps, so no new message is
needed. A test after any slow operation lost (reasoned): every host would run one after each election.

In three runs with 5% loss at a gateway, the p99 was normal at once, after 2 s, and not within 18 s. In the two runs with logs, 7 and 4 of its 8 sessions left
within 2 s. In the second of these the other gateways had a p99 above 150 ms, so they probably failed as references, and the test backs off to 16 s.
In a similar run without loss, 7 sessions left two gateways that answered probes slowly. On one idle machine, none left at 2x or 10x of the peak.

With loss at all gateways, a simulated session still moved for 17 of 80 seeds. For 10, two losses on one link delayed three latency probes, and
for 7 the reference passed its series by chance. Each latency probe now uses two links, and the reference must pass two series. 2 of 80 seeds still move one.
The runs on real machines predate that change.

## A catalog without a leader after a change of clusters

That was seen once, without logs. Twelve alternating starts of two clusters on the same ports each had a leader within 0.7 s. Two mistakes give the symptom, both
by design: an old meta server keeps one port, because a new catalog needs all its founders; or the new meta servers lack the `data/` of `cluster init`.
The waiting servers logged no reason, and now do.
