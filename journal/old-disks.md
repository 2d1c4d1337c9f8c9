# Old disks: stores as witnesses (I15)

## Problem

Members A and B commit an entry that C lacks. A becomes unreachable, and B returns with an old disk. B and C now have exactly the
state that they would have without the commit, so a third party must tell them. [In 0.4](disk-rollback.md) that was the commit's
gateway, which had three faults:

- The write was lost if that gateway's disk had failed too (KB3, operator7-7).
- Nobody knows which gateway it was, so recovery waited for all of them. Of 120, one is usually down. Seed 3761 of `KeepsEveryPromise`
  shows it: meta-4 was wiped, meta-3 restarted, and gateway-2 could not start after bit flips. Three shards had no leader for good.
- Every commit waited for a flush on the gateway (gate10-4, late11-1).

## Options

| Option | One old disk is safe | Recovery needs no particular node | Healthy commit | Result |
|---|---|---|---|---|
| Overlap the gateway's flush with the host's | Only with that gateway | No | A flush, partly hidden | Meets no requirement. Reasoned. |
| Witnesses flush every commit | Yes, even several | Yes | A round trip and a flush more | It moves the cost to five stores. Reasoned. |
| Witnesses record only who is in sync | Yes | No | Free | Free with a member down, too. But if C lagged at a power loss and A stays dead, intact B can never be trusted. Reasoned. |
| Witnesses record positions, and only a recovery fences them | Yes | Yes | Waits for the slowest member | The first plan; see below. |
| **Witnesses record positions, and vote** | Yes | Yes | Waits for the slowest member | Built. |

No option has neither cost. To notice old disks on all members, somebody else must flush each commit. To commit on two members, one of
which may forget, a third party must know.

The first plan had a recovering member flush a higher term at the witnesses. It must then guess a term above all that it has forgotten,
and deposes a healthy leader each time. If instead the witnesses take part in every election that lacks a voter, there is one rule for
commits and elections, and a recovery only reads. That costs no availability: such a leader needs them for its first commit anyway.

## Design

A quorum is all voters, or a majority of the voters and a majority of the witnesses. Any two quorums share two voters or a witness.

- **A witness** keeps a term and a position per group, and has one request. It votes for the first request that raises its term, so it
  needs no name of the candidate. A lost response costs that vote.
- **The position is sent after a majority has it.** In parallel it would save a flush's time, but the witnesses could then name an entry that
  only a dead leader has, and two good disks would wait for ever.
- **A slow member** delays one commit by 2 to 4 ms. After that the leader calls the witnesses at once, until all voters are faster again.
  Each witness has one call in progress, so positions share flushes.
- **A restarted member reads the witnesses' term.** Commits do not need that, but reads do: an old disk could confirm a deposed leader.
- **The removal of a voter needs the witnesses,** even if all remaining voters agree. Otherwise the removed one and an old disk are a majority
  of the old membership that no witness contradicts.
- **The list is in the log,** with each store's address and the random id of its record, and changes by joint majorities. An old disk asks an
  old list, whose majority has the position of the change. All voters together can change the list without the old one.
- **An empty witness** has another id, and counts once a change has named it. **An old witness** cannot be recognized, and counts as an old disk.
- **The choice** avoids the members' failure domains if three others have stores, because a restored machine has both disks old. With only three
  machines nothing can help: while C is down, there is no third party. A group with one voter is always unanimous.
- **The first list** is appended only when every voter is caught up, and a gateway flushes until a response says that the shard has one. The
  feature version alone would leave a gap. The catalog is founded as before, and gets its list about 100 ms after its first election.
- **A leader without witnesses stays.** It can still serve reads, and its rivals probably lack the same stores.
- **A candidate that waits for the witnesses' flushes** refuses pre-votes and does not time out. Otherwise two members end each other's campaigns
  whenever a flush takes longer than the election timeout.
- **`meta.ignore_witnesses`** exists because a group that has lost a voter and most witnesses for good cannot even commit their replacement.

The id of a shard that never started was at first used again, so a witness could have the term and position of its first holder. The catalog
now keeps the highest removed id. A witness [flushes two copies](bugs/servers/corrupt-witness.md), which the measurements below precede.

## Measurements

One client wrote 500 blocks of 4 KiB in series, in the simulator: 5 stores, and 0.05 to 0.5 ms for each message and disk operation. Both
columns are the same build, with three seeds each. The figures are the range of the medians, and the worst 99th percentile, in ms.

| Meta servers | Gateway's flush (feature version 4) | Witnesses | Commits that needed them |
|---|---|---|---|
| Healthy | 4.61 to 4.64; 5.98 | 4.36 to 4.41; 5.44 | None |
| One down | 4.73 to 4.78; 5.91 | 5.30 to 5.34; 6.43 | All |
| One with a disk of up to 50 ms | 4.73 to 4.79; 5.92 | 5.28 to 5.37; 6.61 | All |

So a healthy write saves a flush, less the wait for the slowest member, and a degraded one pays a round trip more. Overlapping the
gateway's flush was not built. Real processes gave one alternating round on a machine with a load of 163 on 32 cores, which shows only
the direction: medians of 101 ms for 0.4, 118 ms with both witnesses and the gateway's flush, and 93 ms with witnesses alone.

On [an idle VM](../docs/performance.md#this-version-against-04), in three alternating runs, 4 KiB writes with fsync went from 433 / 436 / 350 per second in 0.4 to
584 / 548 / 418, creates with fsync x16 from 361 / 336 / 289 to 464 / 492 / 428, and `rm -r` from 529 / 515 / 428 files to 626 / 565 / 649.
That compares whole versions, so it does not isolate the witnesses' share.

## What the tests found

Seed 3761 passes, though its faults now fall differently. The new timing exposed three older defects:

- A publish paused its drain for a second if a previous leader's hold ended late, because a shard looks for expired holds only twice a second.
- A call that timed out reported a follower's "not the leader" instead of the leader's reason.
- Seed 173: the removal of a drained store was refused with "drain it first" if the store had just restarted and not yet opened its objects.

## Model

`specs/old_disks.pml` has three members, logs of two entries, and three scenarios: an empty witness, a change of the list, and the removal
of a voter. The search has 5.4 million states and takes 27 s, and each of the 8 mutations fails. With three terms in the scenario of three
witnesses it did not end in 200 s, so that one has two. Five members are covered only by `RandomFaultTest` of the Raft layer, whose
observers see nothing and whose rollbacks no longer wait for pending acknowledgements.
