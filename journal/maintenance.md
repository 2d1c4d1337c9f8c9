# Planned stops

A store that was stopped for a reboot was replaced after 30 s. Its 13 TB were rebuilt elsewhere, it dropped its own intact copy on its return, and balancing
then moved as much back. Nothing told an operator whether a rack could be switched off.

## What the catalog records

| Option | Verdict |
|---|---|
| A longer timeout for all stores | Reasoned: real losses would wait too. |
| The leader remembers a clean stop | Reasoned: the leader is often in the same rack. |
| A node state in the topology | Reasoned: every server would need to compare wall clocks, and only the node itself acts on it. |
| Two maps in the catalog's state, and one flag in the heartbeat's response | Kept. Nothing needs to end a maintenance: an expired time has no effect. |

A store announces its stop in a last heartbeat, whose answer follows the commit. That keeps it in order with the other heartbeats, of which the next one ends the planned stop.

An expected store still counts as lost for *finishing* a change. Otherwise the repair of another store would hold its slots for four hours.

"No spare member" means two members that have been silent for the replacement timeout. With "not live", a pause of 3 s of any other store would have started the rebuild.

## A store that returns

The leader remembers each group in which it has replaced a store that was down, and restores the former list when that store reports its objects again. This is the same change
whether the replacement has finished or not, and the store copies only what it has missed.

Reversing an unfinished change is safe although the substitute is incomplete. An object of an earlier epoch has a write quorum in the restored list, as it had before. One of the replacement's epoch has a quorum in the list
that is dropped, from which every member must now pull. Simply clearing the change would leave such an object with k fragments. This is reasoned and simulated; the models in `specs` have only one change.

A rule without memory, "cancel a change whose former member is live", cannot tell a replacement from balancing, and would reverse its own reversal. A store that returns empty or unwritable gets nothing back, and one
that only sends heartbeats does not count: a process that fails to open its log would otherwise cancel its replacement at each restart.

## Handing over

A meta server in maintenance is *unfit*, like one with a full disk, so leadership leaves and does not return. A gateway or site refuses hosts, but still takes their leases back, so no writer waits for an expiry.
Advice would not do, because only active sessions ask for it. The last running gateway or site serves on.

All `maintenance` commands share one revision (`request_id.h`). So a command whose check has missed another one, as after an election or a timeout, does not apply, and is checked again.

## Stalls

In the simulator, with a writer and a reader on two gateways, no call takes 200 ms in a rolling restart of all nodes, nor when a leader, a gateway, a store and a site in maintenance lose power together.
Without maintenance, none takes 1.5 s when a leader, its hosts' gateway and a store are killed, paused or starved together (12 seeds each). The simulator charges no CPU time, so these figures
omit the backlog that caused the misses in `failover.md`.

With real processes at 80,000 operations/s (`tools/benchmark.py racks`, one run), a restart of any role stalled for at most 99 ms, and a rack in maintenance for 315 ms. At
4,000 operations/s that rack cost 64 ms, so no timeout causes the miss; it was not examined further. The closed loop before it averaged 213,000 operations/s, but only
114,000 in its last 10 s, on a host that withheld a sixth of the CPU time. Whether the host or compaction caused that is not known.
