# Partial failures, and a health check that is true

Raft removes a leader that its followers cannot hear. Three reproduced outages had a leader that they heard well: one
that gateways could not reach, one whose disk was full, and one that the catalog's leader could not reach.
`status --check` meanwhile passed with every store dead, because it read heartbeats that could be 3 s old.

## Cut links

| Option | Result |
|---|---|
| Hand over whenever a caller complains | Reasoned: two gateways with different bad links move the leadership back and forth, and no leader suits both. |
| Hand over only for a majority of the callers | Reasoned: the catalog's leader is one caller, so publishes would still fail. |
| A follower relays the call | Chosen for availability. It costs one silence timeout (0.4 s), and changes nothing for other callers. |
| Relaying, and a handover for a majority | Chosen as a whole. Without the handover, one follower would carry all of a shard's traffic twice. |

Relayed calls cannot be the evidence for a handover: they end when the node stops leading, leadership returns 5 s later,
and the cycle repeats. So a caller probes a member that it cannot reach, and reports it for as long as the probe fails,
whoever leads. The majority is counted per role, since sites never call most shards.

A follower relays only if it has heard its leader within two heartbeats. Otherwise every call to a paused leader would wait
a second time, at the follower, just when the election ends.

## Disks

The full disk failed writes by policy: the leader marked entries "space is low" by its own disk, although it needs no disk
to commit. Handing over alone would leave a window of errors, and would not help with one full follower and one dead. The
mark now depends on whether the voters with space are a quorum.

Trying every disk in turn in the simulator found one more case. A site with a full or stalled disk sends heartbeats, so each
publish waited 10 s for it as a straggler, and 13 s if another site pulled from it. A site now probes its disk while it stages.

Longest call on real processes, one run on a busy 32-core machine with an unoptimized build:

| Fault | Read or write | Publish |
|---|---|---|
| Cut link between a leader and a gateway, a site or the catalog's leader | 0.44 s | 0.56 s |
| Cut link between a host and its gateway or site | 0.77 s | 0.13 s |
| Cut link between a site and a store or another site | 0.11 s | 0.86 s |
| Full or stalled disk of a meta server | 1.21 s | 0.97 s |
| Stalled disk of a site | 0.08 s | 1.84 s |

One run in CI then stalled for 3.16 s after a handover from a frozen disk, and the term rose from 3 to 9. A vote counts only
if the candidate knows the voter's restart epoch from before it asked, and it learned epochs only from pre-votes. The old leader
grants a pre-vote at once but cannot write its vote, so whenever the third member's pre-vote came second, no vote could count.
The request for a transfer now carries the epochs, and a candidate keeps them between attempts.

## Lost objects

Stores compare digests with each other, so three empty stores agree. Only the shard knows what should exist.

| Option | Result |
|---|---|
| `fsck` inside `status` | Reasoned: hours at 2 PB. |
| Gateways report failed reads | Reasoned: a rolling restart of an idle cluster would pass. |
| Object counts per placement group in each shard | Reasoned: a new stored table, and garbage hides small losses. |
| The leader samples 4,096 objects, and remembers the suspects | Chosen. With 1,000 evenly used groups, the loss of one shows with a probability of 98%. |

The test of a refilling store found that a node answered before its role had started, and so had no problem to report.
