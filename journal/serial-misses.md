# The serial misses of a cold host

## Problem

On the farm slice a first task took 8 to 9 s in the median and 12 s or more on the slowest host. It makes about 750 misses, one after the other.

## The floor

Eight hosts with idle servers and `--no-prefetch`, one run each:

| Hosts per VM of 2 vCPUs | Cold start, s | First task, median and slowest, s |
|---|---|---|
| 1 | 0.75 | 3.4, 3.7 |
| 4, as on the slice | 1.06 | 4.3, 4.5 |

A miss takes 4 to 5 ms there without any queue. Only popular files can be fetched ahead. In a model of the benchmark's tile reads, over 8 tasks of a host:

| Rule | Misses in the first task | Per task | MB per task | With forty shots, over 13 tasks |
|---|---|---|---|---|
| None | 634 | 476 | 11.7 | 207, 4.2 MB |
| Whole blocks of 128 KiB once 25% of a file is read | 588 | 366 | 14.5 | 87, 5.0 |
| The same at 45% | 608 | 413 | 12.5 | 124, 4.7 |
| The whole file at 25% | 536 | 318 | 18.5 | 58, 5.4 |
| An oracle names the 10 hottest files | 390 | 358 | 12.0 | 124, 4.3 |
| The 25 hottest | 326 | 281 | 13.9 | 29, 4.7 |

So even an oracle, at 2.5 times the first task's bytes, leaves half of its misses. No host's history helps, because all start together.

**The slowest host is a starved VM.** In three waves on half a slice, a machine's slowest first task correlated with the CPU time that it lost to other
guests in the first 7 s: r = 0.81, 0.86 and 0.87. The fastest machines had lost under 0.4 s of 14 and took 5.9 to 7.1 s. The slowest had lost 6 to 8 s and took 12 to 16 s.

## Changes

1. **A site's workers cache listings.** Each host lists 90 directories, and every listing was a scan on the main loop: half of that loop's time in a wave's first 6 s.
2. **The rest of a directory's small files**, once its misses have cost as much, with a miss counted as 64 KiB. It needs no spare capacity.
3. **Gap filling.** Once short misses have covered 40% of 2 MiB, a miss extends to the fetched pages on both sides. Unlike the failed rule of
   `site-overflow.md`, it adds no message and repeats no byte.
4. **A slow gateway's parts go to the next gateway.** One starved gateway of three sent under 10 MB/s for most of a wave, and its third of the reads fell to a
   site whose tunnel thread was 76% busy. Its gain alone was not measured on VMs.

Half a slice, 20 s, one run each in this order, with a miss counted as 80 KiB and without change 4. Each role lost 28 to 56% of its CPU time to other guests,
so the rates prove little. Bytes, and the ratio of two phases, vary less.

| | Tasks/s | Cold start, median and slowest, s | Small files' time over tiles' | MB that hosts receive per task |
|---|---|---|---|---|
| Before | 15.6 | 2.0, 6.1 | 0.29 | 28.7 |
| Changes 1 and 2, and gaps from 20% | 20.2 | 1.6, 4.0 | 0.24 | 34.7 |
| The same with warm servers, and a site that lost 8% | 27.4 | 1.1, 3.9 | 0.24 | 32.1 |
| The same, cold, with two workers per gateway | 24.5 | 1.5, 4.6 | 0.24 | 32.9 |
| Changes 1 and 2 | 28.4 | 1.5, 2.5 | 0.23 | 26.6 |
| Change 1, `--no-prefetch` | 18.0 | 1.9, 3.3 | 0.29 | 25.8 |

Gaps from 20% were a wrong guess: 6 MB more per task, and no fewer packets. Another was that the gateways' single loop is a limit; it used 0.3 cores.

## Guesses with few hosts

With 8 hosts on 4 sites and one task each, a task spent 28 to 114 ms on tiles, against 16 to 20 in version 0.2. The suspect was the rule that stops guesses for 8 s
once gateways take a fifth of the reads. It now applies only if the site's replies show many competing hosts.

Guessing pays where a host has CPU time for it. With a VM of 4 vCPUs per host and 1 GiB of assets, the default made 4.7 and 5.4 tasks/s, against 3.3 and 3.0 with
`--no-prefetch`. But **with 4 hosts on 2 vCPUs and an idle site it made 1.0 against 2.1** (one run of 8 s, before these changes): each host fetched 130 MB per task, at
16 ms of CPU time per MB. A limit by the host's idle CPU time was not built, because a render host never has any.

## On the whole slice

The VMs lost 32 to 74% of their CPU time, and `docs/performance.md` has the figures. They show no gain, and cannot show a loss in rate. Five more waves were
discarded because hosts were not ready at the start time. Three results need a run on quiet VMs:

- **Hosts receive more.** With a cache of a tenth of the assets they received 32.0 MB per task, against 25.5 with `--no-prefetch`, and made 0.81 times its rate, in one pair of
  15 s. Before these changes the difference was near zero over 30 s with the default cache. Changes 2 and 3 should explain about 2 MB. The suspect for the rest is the
  exemption for sites with few hosts: once most hosts have stopped guessing, the others look uncontended. Neither its cost nor its gain was measured alone.
- **A killed site with sharing** stalled one call for 2.6 s, and hosts received 55 MB per task. A group belongs to one site, so half of the hosts start a cold group and open
  156 connections each. That is the suspect; there is no profile. The stall of 2.8 s on the quarter farm, without sharing, is still unexplained.
- **One site was faster than two** with sharing, 41 tasks/s against 28 and 26. The sites sent 2.8 MB per task against 4.6, but the rate is within these VMs' noise.

## Not built

- Tiles from the stores, with a permit per file. It would add 12 links to 8, but the run with warm servers and an unstarved site shortened the median first task only from 7.8 to 6.3 s.
- Popularity by block from the site. It would approach the oracle, but only from the second task on.
