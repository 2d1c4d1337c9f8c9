# Releases: the cut, activation and retirement

## Problem

A release must be one consistent state of volumes on different shards, become current everywhere at once, and stay readable
for as long as any host uses it. The publisher, the catalog's leader, a shard's leader or a site may die at any step.

## What other systems implied

From reading their sources and documentation; none of them was run for this.

| System | What it does | Consequence here |
|---|---|---|
| OpenAFS | `vos release` updates read-only sites in place, in batches, and flags the others as unusable. A failed run leaves a mixed state for the operator to resume. | Sites keep releases side by side, and the cutover is one log entry. The catalog's leader drives the publish, not the command. |
| kAFS | The client switches when half of the sites are new, and accepts a regression by discarding its caches. | Site counts decide only when the entry is written. Clients never infer the current release, and refuse a lower number. |
| CernVM-FS | Clients persist the highest revision and poll with a TTL of minutes. Rollback republishes under a new revision. Collection goes by age; readers hold no pins. | The floor and the rollback are adopted. A floor cannot protect a new host, so resolving `current` is a fresh read. Retirement goes by reports, not by age. |
| ZooKeeper, Cosmos DB | A session carries the highest version that it has seen. | One integer per channel gives monotonic reads, but not freshness. Both mechanisms are needed. |
| etcd | Reads wait for a quorum round that began after they arrived, in batches. Reusing a round for a retry gave stale reads. | `ReadChannels` batches a site's resolutions into one round. |
| Neon | Leases that block collection are in memory only, so collection must wait one lease term after a restart. | Host sessions are soft state, and a new leader waits one session timeout. |

## The cut

Hold every live volume, snapshot each under its hold, resume each. A snapshot fails if its hold has ended, so all of them show
the instant at which the last hold was acknowledged. Reasoned alternatives: snapshots without holds are not causally consistent
(a scene on one volume can name a texture that the other snapshot lacks), and a global timestamp would tax every commit for
something that happens once a night.

- When a volume refuses (an unfinished file, or a shard that is down), the others are resumed at once, and later tries ask that
  volume alone first. So waiting 30 s for one file stops no other volume.
- Every attempt has its own snapshot name, taken from its log index. With one name per publish, a delayed deletion of a failed
  attempt could remove the snapshots of the successful one.
- A new leader abandons the attempt that it inherits instead of continuing it, because it cannot know whether the holds lasted.
- An abandoned attempt's snapshots are deleted twice, 15 s apart, since the old leader's requests may still be in flight. A
  request that is delayed for longer leaks one snapshot, which costs space and never a wrong answer.
- The number is assigned after the cut, and a channel takes one cut at a time. So a failed publish uses no number, and a higher
  number never has older content, except by rollback.

A wrong guess about the test: 50 publishes under continuous causally ordered writes still passed with the holds removed, because
the two snapshot requests arrive less than one commit apart. A second test delays the link to one shard. The sweep that cuts
power to, or pauses, a leader at 120 points of a publish also fails without holds.

## Staging and activation

Sites hold a long poll that carries what they have staged and returns the plan. One call instead of a report and a watch means
that a new leader has every site's state as soon as the polls are retried. The live sites form a tree with 2 roots and 4 children
per site, so the stores send twice the changed bytes and 40 sites are 3 levels deep. One root would halve the stores' traffic, but
its death would restart the whole roll. A late site pulls from sites that are done.

The straggler timeout starts when a majority has staged, not when staging starts: otherwise any roll longer than 10 s would be
activated on a bare majority. With every site dead nothing is activated.

| Measurement | Result |
|---|---|
| Simulator, one volume, sites that stage instantly; 3 runs each | 9.6-9.9 ms of virtual time with 3 sites, 9.4-10.2 ms with 40 |
| Site polls during that publish | 4 with 3 sites, 68-77 with 40 |
| 13 real processes, two empty volumes, from the request's commit to activation; 5 runs at a load average near 100 on 32 cores | 34-49 ms (the whole command: 70-120 ms, against 40 ms for `volume list`) |
| The same with one site just paused; 1 run | 2.9 s, the liveness timeout |
| The same with the catalog's leader just killed; 1 run | 0.73 s |

`release cancel` removes the releases that are not activated in one log entry, so it and an activation are ordered, and
whichever comes second has no effect. Sites see a cancelled release as a retired one. Its number is not reused: a site may
still report it as staged.

On real processes, two rolls of 120 s each across 40 sites, three of them held at the old release, passed 36,710 checked
resolutions by five restarting hosts, while their sites were killed 120 times and paused 121 times (one run).

## Retirement

| Option | Verdict |
|---|---|
| A replicated pin per host and release | Reasoned: 6,400 log entries per release, and as many again to expire them. |
| Sites aggregate their hosts' usage | Reasoned: a host that fails over is unknown to both sites for a moment, and a dead site takes its hosts' pins with it. |
| Sites relay each report, and the leader keeps it in memory (kept) | 1,280 reports per second for 6,400 hosts, batched by 40 sites; no log entries. |

A release beyond retention becomes *retiring* in the log, at some channel version. A report names the version that the host knew,
so "made after it learned of the retirement" is a comparison of two integers, and reports may be repeated or reordered. A hold
makes the release active again; a retirement that is already proposed names the version and then has no effect.

The first wording of the host's promise (no new use after a report that omits the release) had a hole: a new session can learn of
a retiring release whose retirement the leader has already proposed. So a session also gives up what is retiring in its first answer.

The first version expired sessions after 60 s whatever the reason. If all sites were down, or the leader was paused, a pinned job
lost its release through no fault of its host. That time no longer counts.

`specs/release_activation.pml` has 1.6 million states and no violation; each of its 9 switches produces one. It models one host, two
sites, three releases and one change of leader, and abstracts the session timeout as an event. In the C++ tests, removing the quorum
round, the version comparison or the new leader's wait each fails its own test.
