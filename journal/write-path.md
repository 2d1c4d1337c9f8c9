# The write path: who stamps the generation, and when a failure is definite

All of this was decided by reasoning, and is checked by `specs/fencing_collection.pml` and the cluster simulation.

## Problem

A gateway pauses with writes in its socket buffer, is fenced, wakes, attaches again and reads them. Meanwhile the client
has retried elsewhere and written newer data. Published incidents of iSCSI gateways have this shape.

## Who stamps the generation

If the gateway stamps a request when it reads it, a request that waited in the socket gets the new generation. So the
client stamps it, with a generation that it asked the gateway for. The cost is one extra round trip per client, gateway
and fence.

Without failover the first stamp stays for all retries, so a write that waited through a fence fails. That alone would
also fail the first write of a mount that was idle during the fence, because its cached stamp is old. A refusal that
comes at once, with no lost attempt before it, is therefore retried once with a fresh stamp.

## Who says "fenced"

The obvious design lets the gateway refuse a stamp that is not its current one. But the write may have committed just
before the pause, and the client would then report a failure for data that is visible. So the gateway forwards such a
request without storing its payload, and the shard deduplicates first. Its `kFenced` is final for every attempt with
that stamp.

The first version of the gateway hid its own retries to the leader: a lost attempt followed by a refusal (a hold, a full
disk) reached the client as a definite failure. Such a refusal is now reported as an unknown outcome.

## Session ids

A client that chooses its own id needs no reply to start. But a delayed duplicate of its open request would revive an
expired session with an empty deduplication table, and old writes could apply again. The state machine chooses the id; a
duplicate opens a session that nobody uses and that expires.

## The watermark

An object that no commit names may be an orphan, or its commit may still be on its way. Age proves nothing, since a
gateway can pause for any time. Each commit carries the lowest sequence that its gateway may still name, and the shard
refuses anything below it. An idle gateway sends an empty commit, or its last objects could never be proven dead.

## Detecting a paused server

A timeout long enough for a slow write is too long for failover. Calls instead fail when their connection has been
silent, pings included: 400 ms towards a leader and 700 ms towards a gateway. A busy server still answers pings.
