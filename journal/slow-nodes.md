# Slow nodes, and admission by measured queues

This design is not in the product. Commit `ce2b1e4` has its code, and the next commit reverts it. It fails five simulation tests.

Five changes were built. Together they fail five older simulation tests (below), and no integration test has run on them.

| Commit subject | Needs |
|---|---|
| Let elections complete on slow disks | Nothing |
| Keep a session within the shard's bound on results | Nothing; its test is in the fourth commit |
| Admit by the queues that servers measure | The next one, which installs the gateway's policy |
| Take leadership and reads from slow nodes | The previous two |
| Keep sessions on a gateway that is only overloaded | Nothing; it has no test |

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

The old limit (`admission.md`) takes all latency above a learned baseline for a queue, and one limit serves all shards.

| Option | Verdict |
|---|---|
| Lower the limit, and see whether the latency falls | Reasoned: one gateway of many cannot shorten a shared queue, so each would take it for a delay. |
| Include the gateway's own loop | Reasoned: the bound on starts per turn covers it, and reading excess requests does not shrink with the limit. |
| Leaders and stores announce the queues of their loops, disks and sockets, and each shard and payload path has a limit | Built. In the simulator, 7,500 operations/s hold with 100 ms at all meta servers, and none takes 1 s. |
| Let the limit grow only when requests complete | Failed: 2,000 stalled requests left another host no request at all. |

## Slow nodes

A gateway probes the main loop of each meta server, which a leader's load does not delay. After five round trips that exceed three
times a peer's plus 25 ms, it reports that server as it would an unreachable one, so the existing majority rule and hysteresis apply.
Stores are compared in the same way, and `status` names slow nodes. In the simulator, with 100 ms at a leader, gateway or store, no
call takes 50 ms from 5 s on. The first version compared a store only after a read of 150 ms, and so never saw a delay of 100 ms.

Packet loss is not detected, since it delays too few probes. A cluster with one gateway never hands over.

## The failing tests

The probes change every simulated schedule. Only the first cause is confirmed.

| Test | Result | Cause |
|---|---|---|
| `HealthyHoldersKeepTheirLeasesWhileGatewaysAndLeadersFail` | One break | A deposed leader wakes and proposes it. `RecallManager::RunRecall` should count a break only after its commit. |
| `SessionsLeaveASlowGatewayUntilItRecovers` | A session returns after 14 s | Probably three of five probes fit around a burst. Entering a gateway should need more fast probes than staying. |
| `PublishCompletesWhicheverLeaderOrSourceSiteDiesAtAnyStep` | No publish is active within 19 ms | Probably the sweep ends at about a publish's duration. |
| `BufferedStreamFillsTheLink/20` | 18.3 s, against 16 s | Unknown |
| `FifthOfTheHostsFailsDuringReads/6` | 5.8 site copies, against 4 | Unknown |
