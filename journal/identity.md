# Who is at the other end of a connection

## Problem

A caller checked only that its server had a certificate of the role `server`. With a port forward from one store's
address to another store, and the third store down, a write was acknowledged with one copy. Revocation worked in one
direction: a revoked store could call nobody, but kept receiving data. `tests/fault/test_identity.py` has both cases.

## Options (reasoned, not benchmarked: the check runs once per connection)

| Option | Verdict |
|---|---|
| Every call takes a name and an address | It changes every call site, and Raft's logged memberships have addresses but no names. |
| Requests name their receiver, which checks it | It catches misrouting but not a revoked receiver, and each new request can forget the field. |
| Addresses in certificates | Certificates of format 1 have none, and a port forward has two addresses. |
| **The RPC client has a directory from address to name** | Kept. No call site can omit it, and a change of the topology rechecks the open connections in one place. |

In the other direction, a request that names its sender declares that with `GetSender`, and the dispatcher compares it
with the certificate. That also holds for a relayed call, which a check in the session would miss.

## A strict check can deadlock

A node's directory may be older than the cluster. If a meta server was replaced under a new name at the same address, a
strict client would refuse the very server that has the newer topology. So a name that the directory does not know may
receive *discovery* requests: heartbeats, server lists and Raft messages, which name their receiver. A name that belongs
to another address gets nothing. Allowing discovery there too would be one rule less, but a heartbeat would then circle
between the leader's address and the follower behind it, instead of being relayed.

For the same reason a sender whose node id is unknown is accepted: a member with an old topology may need a new member's
vote before there is a leader to ask.

## Known limits

- A revoked server stops serving hosts when the catalog refuses its handshake. One that cannot reach the catalog serves
  on, until a host hears of the revocation from another server.
- Hosts of version 0.1 check nothing.
