# Members that return with an empty or an old disk (I15)

This is the design of 0.4, whose witnesses are now called *observers*. It still applies to a group that has no witnesses yet.
[Old disks](old-disks.md) replaces the observers in rules 3 and 4, and closes the window that is described below.

## Problem

Raft assumes that a member remembers its votes and the entries that it acknowledged. A restored VM image, a disk that
dropped synced writes, or a corrupt log breaks that, and the member cannot tell. With members A, B and C: A and B commit
an entry, A goes down, B is rolled back, and B and C elect a leader without the entry.

## Options

All were reasoned about; only the last was built.

1. **Trust the disk.** It loses the entry above.
2. **Vote only after all peers have answered.** Safe, but two of three with good disks then never recover while the third is down.
3. **A counter outside the disk** (a TPM, or the catalog). The test machines have none, and the catalog has the same problem.
4. **Peers first, then witnesses.** It equals option 2 when the peers answer, and gives a weaker guarantee otherwise.

## Design

**Empty disk.** The membership names (node, disk id). A member without a log draws a random disk id, so its votes and
acknowledgements match no voter. The leader demotes the node to a learner with the new id, and promotes it when it has
caught up. It never demotes one of only two voters.

**Every restart** is treated as a possible rollback. The member follows the leader, but is part of no quorum until it has a
*floor*: a log position. From then on it votes only for logs that reach the floor, not in the term in which it learned
the floor, and it campaigns only when its own log reaches it. The floor is the end of the longest log among the voters
that answered, and never below a commit that a peer or a witness reported. One of these conditions sets it:

| Rule | Condition | Wait |
|---|---|---|
| 1 | A majority of the voters, not counting the member (2 of 3, 3 of 5), answer and are not recovering themselves | One round trip |
| 2 | All other voters answer, and the witnesses have been asked, whether or not any answered | At most 300 ms |
| 3 | A majority as in rule 1 answers, and so does a majority of the known witnesses | 1 s |
| 4 | Enough voters for a quorum with the member answer, and so does a majority of the known witnesses; in a shard [also every gateway](bugs/servers/kb3-old-meta-disk.md) | 1 s |
| 5 | The catalog says that the shard has never run, and the member and enough voters for a quorum hold only the founding entry | One round trip |

A member that starts with only the founding entry may be a second copy of the directory from `cluster init`. It uses
neither rule 3 nor rule 4. If no peer has more either, rule 2 also needs a majority of the witnesses, which the initial
configuration names. So a new catalog needs all its members, and a lost one is not replaced by an empty one, which would
tell the stores that all their volumes are gone.

A peer that has found its own log corrupt does not count for rules 1 to 3. Under rule 4, a member that has found its log
corrupt keeps the former end of that log as a floor. It also skips 1,000 to 2,000 terms, because its forgotten vote may
be in a term that no reachable member has seen.

**Wrong first guess:** that rule 1 is enough with five voters. B acknowledges an entry to leader A, is rolled back, and
recovers from C, D and E, which do not have it yet. Then C receives it, and A counts A, B and C, although only two disks have
it. Votes have the same race. So each response carries a *restart epoch*, which a member changes when it restarts or
answers a restarted peer. A leader that sees an epoch change discards all acknowledgements and collects them again, which
costs one round trip. A candidate counts a vote only if its epoch equals that of the pre-vote. Both races are tests in
`restart_recovery_test.cc`. The argument is informal: there is no model of it.

## What is guaranteed

- **Under rule 1**, no committed entry is lost and no term has two leaders, whatever the member's disk has lost. No clock and
  no witness is involved.
- **Under rule 2**, no committed entry is lost while the disks that lost data are a minority. If they are more, even all, the
  group waits whenever a witness that answers has seen a commit that no member has.
- **Under rules 3 and 4**, nothing is lost if the disks of the restarted members are in fact intact. Under rule 3 that also holds
  if only one member's disk lost data.
- **Under rules 3 and 4 after a real rollback**, every commit up to the highest record among the witnesses that answered survives.
  If no reachable member has that commit, the group has no leader, and `blocked_reason` gives the position that it waits for.

## What is not guaranteed

An acknowledged entry can be lost if *all* of these hold: a disk silently lost the entry, every other member that has it is
unreachable for more than 1 s, and no witness that answered has a record at or after it. A witness lacks the record if:

- the commit is from the last second in which the catalog had a leader, or later, and its gateway did not answer, or
  crashed while its disk stalled;
- it was rolled back too;
- the commit had not happened yet: a paused or isolated leader held the member's acknowledgement from before the rollback,
  and commits with it after the witnesses were asked.

The random fault test excludes these cases: its witnesses see every applied entry, and before it makes a log lose entries it
either disables them or lets pending acknowledgements arrive.

After such a loss, a returning member may hold committed entries that the new leader contradicts. If it notices, which it
does when the leader's entries overlap those in its log, it keeps its data, stops following, and reports that as its status.

A group with one voter has no peers, and relies on the witnesses that happen to answer.

## Three holes that a review found

Each has a test in `restart_recovery_test.cc`, `node_test.cc` or `node_failure_test.cc`.

| Hole | Fix |
|---|---|
| Stores never heard of a shard's commits, so with the gateways down, a majority of witnesses vouched for a disk of any age. | Heartbeats carry each shard's commit point from its members through the catalog to every witness. |
| Rule 3 needed no witness to answer, so two rolled-back members of five vouched for each other. | It needs a majority of them. |
| Rule 5 applied to the catalog, so two restored copies of the initial directory founded an empty cluster beside the real one. | The rules above for the founding entry. |

The window that remains needs two faults in a cell of three, one of them silent. Two ways to close it were reasoned about:

- **Wait for every gateway**, since each commit passes through one. With 120 gateways one is nearly always down, and a
  machine that holds a meta server and a gateway would keep two good disks from recovering.
- **Acknowledge only after a majority of the witnesses has the commit point.** That adds a round trip to half of all
  gateways and stores to every batch, and a flush if power loss is to be covered.

## Cost

When one of three members is down and another restarts, the group is unavailable for about 1 s plus an election, and for as
long as no majority of the witnesses answers. A restart of all three took 0.63 to 0.70 s until the next commit
([raft.md](raft.md)).
