# Delayed duplicates of commands without a session

## Problem

A caller retries after a timeout, and its first attempt can still arrive: TCP retransmits for minutes, and a paused server
reads its sockets later. The simulation once leaked objects because a late `CreateSnapshot` recreated a deleted snapshot.
Reading every command for that pattern found more:

| Late duplicate | Effect | Fix |
|---|---|---|
| `CreateShardVolume`, after the volume had moved | An empty volume with the same id on the old shard | A tombstone from the first freeze on |
| `DeleteSnapshot`, `CreateSnapshot`, `ResizeShardVolume` | Deleted a later snapshot of that name, recreated one, restored a quota | Request history |
| Any catalog request after 4,096 others, `SetFence` after 1,024 | Applied again | The history refuses what it has evicted |
| `HoldVolume`, after two holds had ended | An interrupted hold looked whole, so a release was not one cut | Hold ids increase: term and counter |
| A release's `CreateSnapshot`, over 15 s after its cleanup | A leaked snapshot | The volume keeps the highest deleted attempt |
| `Attach` | Fenced the gateway's later generation | It names the generation that it replaces |
| Exclusive `OpenSession` | Fenced the session that its retry had opened | It replaces only an exclusive session that is older than its floor |

## Options for the history

All were reasoned about; only the last was built.

| Option | Why not, or why |
|---|---|
| Keep every random id | Unbounded. |
| Keep the last N random ids | An evicted id looks new. Issuing grants for 6,400 hosts evicts them all. |
| A session or ticket per command | One more round trip, and sessions need expiry. |
| Ids ordered by the sender's clock; evict the lowest, and refuse all up to it | Chosen. Safety needs no clock, because a duplicate has the same id. A fast clock only occupies an entry. |

Servers' own commands use logical order instead, so that a wrong clock cannot stop a publish or an attach.

## Testing

The random simulation samples the requests that meta servers receive, per method, and replays them as a fault.
