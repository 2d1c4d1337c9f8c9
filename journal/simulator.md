# The deterministic simulator

## Problem

The failures that matter (a pause across a fence, a torn log tail, a one-way partition) are rare on real machines and do
not repeat. The production code therefore runs on a simulated `Runtime`, which has to be at least as hostile as the real
one, and cheap enough for many seeds and for 1,000 nodes.

## Decisions

All were reasoned about; no alternative was built.

**Byte streams, not messages.** Dropping and reordering RPC messages would be faster, but would leave framing, reconnection
and backpressure untested, and would produce histories that TCP cannot. The model has a bounded window, fragments one in
ten reads and writes, and lets a paused host's socket buffers fill, which is how a fenced gateway meets old requests.

**A blocked link retransmits with exponential backoff,** from 200 ms, and gives up after about 200 s. Releasing the data
at the moment of healing would hide code that waits on a stalled connection instead of replacing it.

**Time always advances.** A turn of an event loop takes 2 to 20 µs, so a polling loop cannot stop virtual time. Each clock
starts at a random uptime, so comparing readings of two hosts fails at once. After a pause, the seed decides whether
timers or completed I/O run first.

**Loops have turns, in production's order.** At first each event ran alone, and waiting for the end of a turn was a yield. So
batches formed differently than in production. Now the events that arrive while a loop is busy share its next turn. A host's
loops take their turns independently, and using one loop's runtime from another aborts, which finds such races from a seed.
The new order at once exposed an old fault: a power loss just after the first start could leave a cluster without founders.

**Files are extent maps with a list of unsynced changes.** A power loss first draws how much survives (0, 1/3, 2/3 or all),
and then keeps, drops or tears each change by sector. With an independent coin per change, keeping everything would almost
never happen. After a failed sync the changes stay readable but a later sync does not save them, as on Linux.

**The key-value store is a persistent treap.** Iterators, recovery points and disk images are then pointer copies. Copying a
`std::map` costs O(n) per iterator, and version chains need garbage collection. At most 32 unsynced states are kept.

**Events are a binary heap of 16-byte entries with lazy cancellation,** compacted when cancelled entries dominate, because
most timers are timeouts that never fire.

## Measurements

Each host calls a random one of up to 20 peers every 10 ms, unbatched, through the real RPC layer. One run each, on a shared
AMD EPYC virtual machine; the second ran under `perf`.

| Hosts | Virtual time | Calls | CPU time | Per call | Peak memory |
|---|---|---|---|---|---|
| 10 | 200 s | 189,248 | 0.48 s | 2.6 µs | 16 MB |
| 1,000 | 5 s | 470,015 | 10.7 s | 23 µs | 302 MB |

The large run has about 20,000 connections and a flat profile (no function above 7%, the heap at 5%). That suggests cache
misses on connection state rather than the event queue.

## Not modelled

- A turn takes the same time whatever it computes, and links have no bandwidth limit besides the window.
- A cancelled disk operation has either taken effect or never will; a real one may still complete later.
- Empty directories, a second open of one key-value store, and damage that prevents opening a store.
- TLS itself. A host's certificate name and serial are its host name.
