# The catalog: heartbeats, topology and placement

## Problem

One Raft group describes a cluster of up to 1,000 nodes. Every node needs its topology, but the catalog must stay off the
I/O path, cost nothing while idle, and do no work that grows with the square of the node count. It must also replace dead
stores without ever leaving an object on fewer than two members that the topology names.

## Measurements

In the simulator, with real meta servers and other nodes reduced to `ClusterView`; one run each.

| | 11 nodes | 1,000 nodes (400 stores, 4,096 placement groups) |
|---|---|---|
| Encoded topology | 963 B | 80,449 B |
| Encoded change of one node's liveness | 38 B | 42 B |
| Heartbeats per second while idle | 23 | 2,108 |
| Heartbeats from start to healthy | 77 | 10,437 |

An idle cluster appends nothing to the catalog's log (a test checks two minutes), so no witness record is flushed either.

With 13 real processes, on a 32-core machine at a load average near 100, one run: the catalog served 71 ms after the first
meta server listened, and the last shard had a leader after 0.5 s. A store was killed and then the catalog's leader. The new
leader started all 48 repairs 30 s into its term and finished them on its next pass, 200 ms later (20 MiB of data).

## Distributing the topology

| Option | Verdict |
|---|---|
| Heartbeats as log entries | Reasoned: 2,000 flushed entries per second for information that is worthless after 3 s. Soft state instead. |
| The whole topology whenever the version differs | The first plan. From the sizes above, one dead node costs 1,000 x 80 kB = 80 MB from one server, and a rolling restart does that 2,000 times. |
| The changes since the node's version (kept) | 1,000 x 42 B. The state machine and the nodes apply the same `TopologyChange` with the same function, so there is no second encoding that could diverge. The last 64 are kept in memory; a node that is further behind gets the whole topology, encoded once per version. |
| A long poll, to push changes at once | Reasoned: a connection with a call in progress is pinged every 100 ms, which is 10,000 pings per second on the leader. |

Polling would make a start slow, and would let a grant return before it works. So a node polls from 10 ms upwards while any
group has not started, acknowledges each new version at once, and an administrative request returns when all live nodes have
acknowledged it. That takes up to one heartbeat interval (500 ms). The leader commits at most one change of its own per 200 ms.

Only a node's first heartbeat costs a quorum round. Later ones may come from a deposed leader, which is harmless: a node never
adopts a lower version.

Known cost: a change of one grant carries the whole list of grants. That is fine for hundreds; one grant per render host
would need a per-grant change.

## The state machine

The state is a plain struct, checkpointed as one record. Per-key records were considered and dropped: every table is bounded,
it changes a few times per minute, and one record cannot be half updated. The administrative requests themselves are the log
entries, and all validation happens when they are applied, so no check can race with another request. The leader's own
commands name the version that they were derived from. The last 4,096 results are kept by request id.

Work on shards (creating and purging volumes, deleting snapshots) is written into the state first and then done by a loop on
the leader. There is no recovery code: a new leader runs the same loop.

## Placement

The table is explicit, because a change must move one member at a time and remember the previous members. A hash function
(CRUSH, rendezvous hashing; reasoned only) saves 80 kB, but may change several members of a group at once, and balances only
statistically. The planner is a pure function: least loaded store first, ties broken by a hash so that a store's groups are
repaired from many peers. With equal failure domains the initial loads are less than 2 groups from the mean (a property test).

**A new member that dies.** `{A,B,C}` is changing to `{A,B,D}` when D dies.

| Option | Verdict |
|---|---|
| Wait for D | Stuck for ever. |
| Go to `{A,B,E}`, keeping `{A,B,C}` as previous | Wrong. An object put in between may be on B and D only, and sealing A and C misses it. |
| Finish the change once A and B are filled, then replace D as usual (kept) | A and B then hold everything from earlier epochs, so every object is on 2 of `{A,B,D}`, which is all that the next change assumes. |

**Wide outages.** Replacement stops while two failure domains are down. The first version checked that at the moment of the
decision. On rereading, that was wrong for the end of an outage: the stores return a heartbeat apart, and the last one had
been silent for minutes, so it was replaced at once. Silence now counts from the end of the outage. A domain is down when most
of its stores are, so two single disks in two large racks are still replaced.

**Free space.** A new leader first reported the sum over the stores that had reached it so far, which is zero. It now reports
nothing until every live store has, and nodes keep their last value.

## Not done

- Placement counts groups, not bytes: stores of different sizes get equal shares, except that one above 90% gets no more.
- The number of placement groups is fixed when the cluster is created (16 per store, rounded up to a power of two, 64 to 4,096).
- A volume stays on the shard on which it was created, chosen by volume count rather than load.
- Volume locations are cached in memory only, so a gateway that restarts needs the catalog once per volume.
