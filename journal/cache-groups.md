# Cache groups

With 160 hosts per site, a cold wave's reads queue in the sites' network. Hosts of a group therefore read a block from its owner.
A peer costs a hop and a verification, so a host uses one only while its site answers slowly, or has at least
32 sharing hosts, or 96 with gateways. The [third round](#third-round) has the present design, and a model of a tracker.

Tasks per second on the farm slice, with `--write-back`. The VMs differed, so only figures within one row compare.

| Question | Result |
|---|---|
| Does sharing pay without prefetching? | 46, against 34 to 36 without sharing |
| May hosts guess through peers freely? | No: 38, against 46 without prefetching. Hosts sent 85 MB per task. |
| Is pacing by the site's spare capacity enough? | No: 26 in one run, against 63 with a limit on guesses through peers |

So in the first round owners guessed only while their site answered at once, and a host guessed through peers only after repeated
misses. The two rules were not measured separately on the slice. What remains is about 750 serial misses in a first task, and the hosts' CPU time.

## Guesses, on one machine

32 hosts on 8 cores of a busy machine, and one site at 70 MB/s. One run of 15 s each; the final rule was not run there.

| Rule | Tasks/s | Median first task, s | MB that a host receives per task |
|---|---|---|---|
| An owner stops guessing for 100 ms after a slow fetch | 6.8 | 12.1 | 100 |
| Fast fetches earn an owner's guesses (kept) | 8.8 | 9.4 | 70 |
| Also, no guesses while the peers' median response is slow | 7.9, 8.8 | 7.7 | 48 |
| `--no-prefetch` | 12.2 | 6.2 | 25 |

The third rule is the limit that made 63 tasks/s above. Counting misses replaced it, because it still doubled the bytes.

## Choices that were only reasoned

| Choice | Alternative | Reason |
|---|---|---|
| Signatures that travel with the bytes | Digests from the site | They would leave the site a message per file and host |
| ECDSA P-256, for up to 16 blocks at once | Ed25519 | `openssl speed` verifies 8,400 per second, against 4,600 |
| A digest per 4 KiB | One per block | An owner fetches only the pages that are asked for, until four members want the block |
| One site and one key per group | Keys that all sites vouch for | No key distribution, but a group starts cold after its site fails |
| Groups of up to 96, later 192 | 32 | Each group fetches the assets once, but each member has two connections per peer |
| An owner's blocks in memory of their own | The disk cache | Serving needs neither the mount's loop nor its working set |

## Second round, on half a slice

160 hosts on 40 VMs of 2 vCPUs, one site of 8, 3 gateways and 8 stores; `--write-back`; one run of 30 s per row. The second set of VMs
needed about a quarter more CPU time for the same bytes and messages, and its site and gateways lost 12 to 34% to other guests. So only
rows of one set compare.

| Set | Shape and options | Tasks/s | Slowest cold start; first task, s | Site's bytes per distinct byte | Hosts' CPU per task, ms; MB received |
|---|---|---|---|---|---|
| 1 | One shot, sharing as above | 34.0 | 3.9; 14.1 | 0.214 | 1,555; 37.6 |
| 1 | The same with `--no-prefetch` | 49.3 | 2.8; 9.0 | 0.124 | 1,011; 24.2 |
| 1 | Forty shots, sharing as above | 62.5 | 4.9; 19.1 | 0.54 | 621; 15.6 |
| 1 | Forty shots, `--no-prefetch` without sharing | 88.6 | 3.6; 12.4 | 1.13 | 328; 9.3 |
| 2 | One shot, changes 1 to 4 with a hit ratio of 0.85 | 37.9 | 2.9; 10.2 | 0.180 | 1,294; 25.5 |
| 2 | The same with the site at 55 MB/s and `--no-gateway-reads` | 8.6 | 3.0; 29.5 | 0.37 | 2,591; 32.5 |
| 2 | Forty shots, the same build | 35.5 | 5.1; 22.2 | 0.78 | 807; 14.5 |
| 2 | Forty shots without sharing; also with `--no-prefetch` | 57.2; 75.0 | 4.7; 16.0 and 4.1; 11.9 | 1.10; 0.76 | 535; 11.3 and 450; 9.8 |

1. **No guesses in a busy group.** The limit is the hosts' CPU, at 1.5 to 1.7 of 2 cores, and bytes cost most: the largest symbol of a
   host's profile was the first touch of new pages. The rule of repeated misses was a wrong guess. It added 13 MB to a task, and the first
   two rows show its cost. It is deleted; only 64 fast responses in a row permit guesses.
2. **A crowded site keeps hosts off its main loop.** For the first 2 to 6 s a site sent 50 to 100 MB/s. Its main loop used 0.8 to 1.0 core
   over the first 12 s: it has the maps, the disk and staging, and it began with all sessions too. From 32 sessions on they now move to the
   other workers while still idle. Its gain alone was not measured, and the site's first 3 s are still slow (34 and 74 MB/s).
3. **Groups of up to 192.** Two groups of 80 each fetched the assets, which puts a floor of about 0.1 under the site's bytes. The choice of an
   owner now scans an array, because it took 0.5% of a host's time with 80 members.
4. **The faster source, if the group misses often.** It replaces a balance of saved bytes. The first limit, a hit ratio of 0.85, was wrong: the site's
   bytes rose to 0.18. A model of the benchmark's reads shows that a cold group's ratio falls to 0.75 with one shot, 0.61 with eight and
   0.50 with forty, so hosts left the group just while it was filling. The limit is now 0.7. The rule did not rescue forty shots.
5. **A site's queue is not the owner's fault.** With the site at 55 MB/s it sent 2.2 GB where the model needs about 0.9. Readers suspended
   owners that were waiting for the site, so blocks moved and were fetched again, and after 600 ms they asked the site too. An owner now says
   that it has waited, or is still fetching. Then only a probe can suspend it, and the reader asks it up to three times.

| Simulator: 32 hosts read a release of 7 MB; the site's Mbit/s | 40 | 20 | 12 | 8 |
|---|---|---|---|---|
| Copies that the site sends, before change 5 | 1.3 | 7.3 | 24.4 | 19.1 |
| After | 1.01 | 1.01 | 1.01 | 11.2 |
| Seconds for all reads, before; after | 2.0; 1.5 | 12.1; 3.0 | 63; 5.0 | 75; 47 |

At 8 Mbit/s the queue exceeds the three attempts. The limit of 0.7 and change 5 came after those runs, and no run on VMs has limited the site since.

**The whole slice did not confirm the gains.** With all five changes, sharing made 45, 50 and 55 tasks/s ([performance](../docs/performance.md)): 3.4 times
cached MooseFS, but 0.76 times the defaults, which now read through gateways too. The sites sent 0.33 to 0.50 bytes per distinct byte, more than the 0.21 to
0.27 of the first round, on other VMs. A task cost its hosts 1.7 to 1.8 s of CPU and 3,200 packets, against 1.0 s and 1,400 with the defaults. Hosts relayed
only 13 to 18 MB of a task's reads, so they partly bypassed their groups. Either change 4 still does that during the first task, or the 156 links of
each host were not yet open; no counter was collected that tells which. With forty shots sharing made 115 tasks/s, against 111 and 133 without it.

## Third round

### Where a sharing host's work goes

A packet capture of one of 32 hosts on one machine shows 3.1 packets per read from a peer: the request, 1.2 for the response, and 0.9 acknowledgements,
because the next request rarely uses the same link. Hosts pay both ends, so a read costs them 6 packet events where one from a server costs 2.5. That
is inherent in TCP. The profile of a host's VM is flat: the tunnel has about 30% of the busy time, the threads that serve peers 10%, and no function of Rowan 1%.

| Avoidable cost | Change |
|---|---|
| An owner filled a block tile by tile, because whole blocks needed four callers and an idle site. In the model below, a quarter of a first task's peer reads then miss. That was so near the limit of 0.7 that hosts probably left their groups, which would explain the sites' 0.33 to 0.50. | The second member's miss fetches the whole block, and the limit is 0.4 |
| 156 idle links, each with a ping of four packets every 15 s (calculated) | Every 90 s |
| Two disk writes per miss | Batches of 250 ms (`host-cache.md`) |
| Each fetch queried the file's attributes on the site's main loop, which used 0.9 core in the first 6 s | Once per file and worker |

None was measured alone on VMs. Handshakes and suspensions were wrong guesses: a host opened 164 connections for its 156 peers and its servers, sent
200 to 300 probes in all, and suspended about one peer per wave or fewer.

### A tracker, in a model

The model replays the benchmark's reads for 160 hosts in lockstep, with unlimited caches and no delays. Its tracker is ideal: it knows every host's pages
at once and for free. Asked per read, it names a host that has all of the range, or sends the bytes. Asked per file, it names the eight fullest holders
with their pages. Each cell has the site's exchanges per miss of a host, and the site's bytes per byte that hosts miss.

| | One shot: first task | Six tasks | Forty shots: first task | Six tasks |
|---|---|---|---|---|
| Owners fetch pages | 0.28; 0.23 | 0.10; 0.065 | 0.60; 0.45 | 0.34; 0.26 |
| Whole blocks for the second member (built) | 0.14; 0.28 | 0.03; 0.065 | 0.34; 0.57 | 0.13; 0.27 |
| Always whole blocks | 0.09; 0.30 | 0.02; 0.065 | 0.19; 0.65 | 0.07; 0.27 |
| Tracker, per read | 1.00; 0.41 | 1.00; 0.21 | 1.00; 0.60 | 1.00; 0.42 |
| Tracker, per file | 0.74; 0.72 | 0.53; 0.38 | 0.90; 0.88 | 0.58; 0.61 |

A tracker loses in nearly every cell, because tiles overlap in part, and so no single host has a range that the group has as a whole. It was not built.
Always fetching whole blocks would send five times the bytes of a large texture that only one host reads.

### Which reads to share

Half a slice as above, waves of 20 s with `--write-back`, on one set of VMs, one run per row. The site lost 1 to 54% of its CPU time to other guests, so differences
below a tenth are noise.

| Shape | Reads that ask the group | Tasks/s | First task: median, slowest, s | Site's bytes per distinct byte | Hosts' CPU per task, ms; packets |
|---|---|---|---|---|---|
| One shot | None | 40.0 | 5.9, 7.6 | 0.84 | 714; 1,277 |
| | More while the group is faster than the servers; 28% | 37.9 | 6.3, 8.1 | 0.82 | 917; 1,679 |
| | Half | 42.4 | 6.6, 9.8 | 0.41 | 861; 1,874 |
| | 97% | 46.7 | 6.2, 8.1 | 0.16 | 968; 2,315 |
| | All, under the profiler | 42.4 | 7.8, 9.4 | 0.13 | 993; 2,418 |
| | All, always whole blocks, and disk batches of 5 ms | 43.3 | 7.0, 16.9 | 0.14 | 1,021; 2,399 |
| | All, with delayed acknowledgements, Reno, and pings after 250 ms | 47.0 | 6.4, 8.3 | 0.12 | 936; 2,107 |
| Forty shots | None | 56.0 | 8.2, 11.9 | 0.96 | 433; 764 |
| | All | 58.8 | 11.5, 13.6 | 0.39 | 569; 1,347 |
| | All at first, fewer while the group is a fifth slower | 52.4 | 10.7, 14.1 | 0.38 | 588; 1,363 |
| One shot, site at 55 MB/s | More while the group is faster; 11% | 22.8 | 9.7, 14.2 | 0.13 | 974; 1,829 |
| | All | 6.2 | 22.0, 23.3 | 0.37 | 2,612; 5,839 |

**Choosing by response time was a wrong guess** (commit `d9b4f37`). A hit takes 4.0 ms, a read from a loaded server 5.7 ms, and one from an idle server 3.3 ms.
A miss takes 13 to 30 ms, so a cold group looks slow, and hosts that avoid it never fill it. The TCP and ping settings save an eighth of the packets, but
showed no gain beyond the noise, and would change failure detection. They were not kept.

**Misses are what remains.** Only 4% of the reads miss with one shot, but nearly all of them in the first task, and at 55 MB/s each waits 147 ms. So an owner
whose fetches are slow now *redirects* a caller that has gateways. It fills the block in the background if a second member has asked for it, one block at a
time, with a pause of twice the fetch's duration.

Warming for a new release had also bypassed the group: owners declined about 25 blocks per host as unpopular guesses, and each host then asked the site. An owner
now fetches them unless the site queues.

Another set of VMs, with these changes, the site's cache of listings and `serial-misses.md`; one shot, one run per row:

| | Tasks/s | First task: median, slowest, s | Site's bytes per distinct byte | Hosts' CPU per task, ms |
|---|---|---|---|---|
| No sharing | 47.3 | 5.2, 9.7 | 0.70 | 630 |
| Sharing | 47.0 | 5.2, 8.6 | 0.109 | 936 |
| Redirects only after 25 ms more of queueing (not kept) | 51.3 | 5.2, 13.2 | 0.095 | 857 |
| Sharing, with the site at 55 MB/s, for 30 s | 31.3 | 8.9, 11.8 | 0.102 | 1,012 |

### The whole slice

These VMs lost a third to three quarters of their CPU time to other guests, and the rates are under half of those in the second round.

| `--write-back`, 30 s | Tasks/s | Slowest cold start; first task, s | Sites' bytes per distinct byte | Hosts' CPU per task, s |
|---|---|---|---|---|
| Sharing | 28.3, 26.1 | 16, 15; 39, 40 | 0.29, 0.26 | 1.7, 1.8 |
| No sharing | 27.5 | 8.6; 29 | 1.22 | 1.2 |
| Sharing with one site, a later run | 40.9 | 13; 38 | 0.17 | 1.4 |
| Cached MooseFS, between the first runs; earlier | 12.1; 5.8, 5.6 | 27; 41 | | 2.6 |

Sharing no longer loses in rate, but the row with one site shows that the noise exceeds the 5% in question. The longest call took 0.9 s with a fifth of
the hosts paused, 1.0 s with them killed, and 2.6 s with a site killed.

### A test that failed once

`FailingPeerTest` with slow links failed once, although it has a fixed seed. Its output was not kept, and it passed 120 repetitions on the old code and 400 other
seeds after the first of these changes. Reading the code found two defects, both fixed. The id of a site's random key was a varint of varying size, so runs could
differ. And the time of a peer's first probe was ignored because of the handshake, also after a suspension for a timeout, so a slow peer came back into use.

## Open

- **The roofline of one shot** is the hosts' CPU. On half a slice, 80 vCPUs at 0.94 s per task allow 85 tasks/s, of which the run reaches 55%. Tasks wait for serial misses.
- **A first task** makes 700 to 850 reads from peers in series. At 4.5 ms each that is 3 to 4 s of its median of 5.2 s.
- **The slowest hosts** start later with sharing on starved VMs. The cause was not isolated.
- **A killed site** makes its hosts join new, cold groups, and a task then cost 10,600 packets against about 5,000. The new links' handshakes are the suspect.
- **At 55 MB/s** a site needs 20 s to send the assets once, and its link is full for the whole wave. Its bytes per distinct byte then follow from the task rate.
- **Forty shots** have not been run since the redirects, and neither have `eight-shots` and `small-cache`.
- An owner that falsely claims to have waited, and answers probes at once, is not suspended for slow reads. It can delay a read, but not change it.
