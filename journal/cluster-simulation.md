# Whole clusters in the simulator

## Problem

Each component had passed its own tests, some of them randomized, against stand-ins for its neighbours. The promises are
about the whole. [docs/simulation.md](../docs/simulation.md) describes the suite; this file has the reasons and results.

## Decisions

These were reasoned about; no alternative was built.

**Check what clients see, not internal state.** The checks then survive changes of the protocol: read leases arrived
while the suite was being written, and needed only one more tunable.

**A snapshot is one long read.** Its content enters the history as a single read over the interval of its creation. The
linearizability checker then proves that it is one state and a fresh one, without a model of versions.

**Counters with one writer.** The history checker lets a write of unknown outcome apply at any later time, so it cannot
check I4's order. A counter that only one client increments can, and it works for names, sizes and attributes too.

**Fixed victims.** Corruption is latent, so "one copy at a time" cannot be judged from outside. Each seed therefore
lets only one store and one metadata minority lose data, as often as it likes.

**A process for each seed,** so that an abort names its seed. **Deleting everything at the end** finds leaked references,
which a comparison of stores and maps cannot.

## Bugs found

Each has a scenario test.

| Bug | Effect | First seen |
|---|---|---|
| A restarted gateway forwarded a write with its predecessor's generation and no payload, to learn of a duplicate. That generation was not fenced yet, and the shard accepted a write of zero bytes. | An acknowledged write was lost | About 24 of the first 60 seeds |
| A mutation carried only the lowest unfinished sequence. While an earlier one was unfinished, an abandoned one could apply after a later one. | A change was undone (I4) | 1 of 200 |
| A delayed attempt of `fence` or `unfence` applied after the next command. | A gateway stayed fenced, or lost its fence | 5 of about 5,000 |
| A draining meta server did not reopen its groups after a restart, although it was still a voter. | A shard had no quorum for good | 1 of 60 |
| An object log that was full of padding, with live bytes below the limit, answered "overloaded" instead of `kNoSpace`. | A small site never finished staging | 4 of 200, together with the next |
| A site kept waiting for an object that only a retired snapshot named, and that the stores had deleted. | A site never staged again | |

Wrong first guesses about the lost writes were a stale read from a deposed leader and the record cache's eviction. What
the failing seeds shared was a gateway's restart just before.

A failed `ROWAN_CHECK` also printed nothing in the simulator, which turns logging off.

Not fixed: delayed attempts of `CreateSnapshot` and `ResizeShardVolume` have the same form as the fence bug. By reading
the code, one could bring back a deleted snapshot's name or an earlier quota. No seed has shown it.

## Runs

A seed takes about 0.65 s of CPU time on a shared AMD EPYC virtual machine, with a flat profile.

| Seeds | Code | Failures |
|---|---|---|
| 1,001 to at least 6,031 | Before the fence fix | 5, all the fence bug |
| 100,001 to 102,000, and part of the next 1,000 | All fixes | 0 |
| 1 to 300 | All fixes | 0 |
| Part of 200,001 to 200,120 (600 s of CPU time), and most scenarios | All fixes, ASan and UBSan | 0 |

The aim of 20,000 seeds in one run has not been met yet. It takes about 4 CPU-hours.

## Removing safeguards

From `tools/check_safeguards.py`.

| Safeguard removed | Failing seeds | Failing scenarios |
|---|---|---|
| Generation check | 3 of 60 | 3 |
| Deduplication | 19 of 30 | 5 |
| Abandoned sequences | 1 of 30 | 1 |
| Quorum confirmation | 0 of 60 | 1 |
| Object watermark | 15 of 30 | 2 |
| Epoch seal | 1 of 30 | 1 |
| Volume floor; release floor | 0 of 30 each | 1 each |
| Raft fsync | 5 of 30 | 4 |
| Store fsync | 6 of 30 | 2 |
| Lease revocation | 30 of 30 | 3 |
| A new leader's wait for leases | 3 of 30 | 1 |
| Draining voter; drop of retired snapshots | 0 of 30 each | 1 each |
| Detection of a full log | 0 of 30 | 1 |

Floors matter only when a promise is already broken, so random seeds cannot catch their removal; their scenario rolls back every
disk. Quorum confirmation is the weak spot of the random test. A fault that freezes and isolates a meta server with a
gateway and clients did not change that in 60 seeds, probably because those clients fail over during the freeze. The
tool also showed that the first versions of two scenarios passed without their safeguards: those of the new
leader's wait and of the full log. Their present versions were checked by applying the same edits directly.

## A refusal that was not in the log

In seed 11975, a write that had failed with ENOSPC became visible. A leader with a nearly full disk dropped such mutations
before it appended the batch, so nothing recorded the refusal, and the fault that replays old requests applied the batch once
there was space. TCP delivers no request twice, and a gateway that has lost an attempt reports an unknown outcome, so no real
cluster was shown to be affected (*reasoned*). The refusal is now decided when the entry applies, and kept with the session's
results. That is also less code, and a retry of a write that had committed gets its real result while the disk is full.

Seed 13954 then showed that the fault itself was wrong for commits. Every attempt of a write had been answered "not the
leader", the client had reported a definite failure, and the replay applied it 1.9 s later. No system that reports definite
failures can survive the replay of a refused request, so commits are no longer replayed. Lost attempts, whose duplicates are
real, still come from the network and pause faults.

That left deduplication without its hardest case, a duplicate that is seconds late. The recorder now also watches the
responses, and replays a commit only if each of its mutations had a final result.

## A safeguard whose removal nothing caught

`retired-snapshot-drop` removed a wake-up that made a site drop retired snapshots after a failed attempt. The guess was
that its scenario no longer reached the right order of events. In fact a later change had made a site skip every object
that no planned snapshot can read, so the attempt no longer failed and the wake-up was dead code. It is deleted, and the
removal now applies to that check.

## Safeguard removals at `d12f848`

Failed scenarios and failed seeds, of 100. With nothing removed, none failed.

| Removed | Scenarios | Seeds | Removed | Scenarios | Seeds |
|---|---|---|---|---|---|
| `abandoned-sequences` | 3 | 3 | `log-fsync` | 5 | 16 |
| `coded-write-quorum` | 1 | 0 | `object-watermark` | 2 | 42 |
| `deduplication` | 17 | 65 | `quorum-confirmation` | 3 | 2 |
| `draining-voter` | 1 | 0 | `release-floor` | 1 | 0 |
| `epoch-seal` | 0 | 2 | `request-history` | 1 | 22 |
| `fragment-index` | 1 | 0 | `retired-snapshot-drop` | 2 | 0 |
| `full-log-detection` | 1 | 0 | `term-poll` | 0 | 0 |
| `generation-check` | 4 | 3 | `volume-floor` | 1 | 0 |
| `lease-handover` | 2 | 0 | `witness-propagation` | 1 | 0 |
| `lease-revocation` | 17 | 100 | `write-lease-recall` | 6 | 59 |

`term-poll` was missed. `95c6922` added the scenario that catches it, and the removal `leases-ended-check`.
