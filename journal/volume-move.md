# Moving a volume between shards

## Problem

Capacity grows by adding cells, so a volume must be able to change its shard while it serves. Sessions, deduplication
results, locks, pins, snapshots and reference counts must all arrive, or a promise breaks. The options were reasoned
about; only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Freeze, copy, activate | The volume is down for as long as its map takes to copy. |
| Snapshot, difference, cutover, as sites stage releases | A difference covers the files of one snapshot. History, sessions, locks and counts would each need their own transfer, and each new table another. |
| Copy the volume's key range as bytes, then the keys that changed meanwhile | Chosen. All of a volume's state is under one prefix, so the move knows no record type. |

The set of changed keys is soft state on the source's leader. Replicating it would put a cost on every write and a
format on disk, to save a restart of the copy after a leader change.

## The cutover

The source freezes the volume by a log entry, after ending all its leases, and the last page activates it on the target.
A new source leader that finds the volume frozen cannot know whether that page arrived. It begins a later attempt on the
target, which either reports the activation or from then on refuses the earlier attempt. Only then does the volume thaw.
The target keeps its record of an arrival for ever, or a long-paused leader could activate an old copy after the volume
had moved on.

## Objects

The source deletes its records but not the objects. On the target, an unreferenced object of another shard's generation
is dead. That is wrong if the volume returns to that shard while the generation is still current, since a delayed commit
could then name the object. So the arrival of a volume that has moved before fences the target's attachments.

## What failed

The first simulation of a move returned stale data in 33 of 40 seeds. A gateway has one lease holder per shard and one
map cache for all. Each holder counted its stamps from 1, so a map cached under the old shard's first lease looked held
under the new shard's first lease. Stamps are now unique across holders.

## Limits

One volume leaves a shard at a time, page by page. If writes outrun the copy for 30 s, the volume is frozen anyway and
waits for the backlog. If the target loses its quorum during the freeze, the volume is unavailable until it returns.
