# Prefetching with spare capacity

## The problem

At 160 hosts per site, guesses filled the sites' links: 64 to 81 MB per task against 13 MB with `--no-prefetch`, and a
fifth of its task rate. Each host's credit of 256 MiB bounds its own waste, but adds up to 40 GiB per site.

## The signal

On the farm slice, a site's queue is in a user-space tunnel. Its qdisc stays empty while TCP's smoothed round-trip time
rises from 4 to 66 ms. Only the last option was built; the other verdicts are reasoned.

| Option | Verdict |
|---|---|
| Unsent bytes in the process or the qdisc | Misses a queue in a tunnel or a switch |
| TCP's smoothed round-trip time | Includes delayed acknowledgements, up to 40 ms for a host that computes between reads |
| Each host limits itself by its own read latency | A site's bandwidth-delay product is about 14 blocks, so a host's window would be a tenth of a block. A site's miss also looks like a queue. |
| A vote of the site's connections | One is *late* if more than a segment is unacknowledged after the shortest round trip plus 8 ms, and *prompt* if all is acknowledged. One slow host is outvoted. |

## The control

Refusing guesses only during a queue would hold the queue at its threshold. A read takes 3 ms without one, so 8 ms more
would cost most of the task rate. A site therefore takes the rate that it has delivered during a queue for its capacity,
and gives guesses 70% of that, less the reads. It probes for more after up to 8 s, the later the more hosts were late.
Each reply gives the host its share of that rate, or a retry delay that grows with the number of hosts.

The continuation of a sequential read counts as a read, because a single stream should be able to fill its link.

## Results

One run each. On one machine, with 32 hosts, two sites limited to 70 MB/s, no link delay and frames of 256 KiB:

| | Default | `--no-prefetch` |
|---|---|---|
| Tasks/s | 6.1 | 6.8 |
| Slowest cold start, s | 1.55 | 1.05 |
| Site bytes per distinct byte read | 1.33 | 1.20 |
| Site messages per task | 951 | 793 |
| Sent per site, MB/s | 67.6 | 67.3 |

That is 0.90x, and the target is 0.95x. Both runs fill the links, so the 11% of extra bytes explain the loss. They were
not divided among initial guesses, probes, warming and streams. With one byte sent per distinct byte, the roofline is
8.3 tasks/s.

On the slice, the default made 24 tasks/s with 1.36 bytes per distinct byte, as the first wave on new machines and with
23% of the sites' CPU time stolen. `--no-prefetch` made 42 with 1.20, and 28 in a later run with 25% stolen. The bytes
agree with one machine; the rates are too noisy for a ratio. The reference cluster was not measured.

A host now also stops guessing while gateways take its reads, which removed most of the loss (`site-overflow.md`).

## What failed

Guesses that a cache group answers are exempt from a site's rate, on the assumption that they cost little. That was
wrong. On the slice, `--share-cache` made 26 tasks/s, against 63 for a development build without this change. Hosts sent
each other 102 MB per task in place of 32, and ran out of CPU. The builds may differ in more than this change, so the
cause is not isolated. Probably the slow guesses at the sites had used up the window and the credit that now go to peers.
Guesses from peers need a limit of their own.

## Not tried

- A smaller initial rate limit, and a higher required hit rate while capacity is scarce.
- Small files before texture blocks, because they save more round trips per byte.
- Less kernel read-ahead. It and whole pages are the likely cause of the 1.20.
- Fewer round trips. Without prefetching, a task on the slice waits for about 750 misses in sequence, of 8 ms each,
  while the sites send 70% of what they can.
