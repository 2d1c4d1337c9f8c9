# Cache groups

With 160 hosts per site, a cold wave's reads queue in the sites' network. Hosts of a group therefore read a block from its owner.
A peer costs a hop and a verification, so a host uses one only while its site answers slowly, or has at least
32 sharing hosts. A tracker has not been tried.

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

## Open

- **Forty shots**, on half a slice, made 0.47 times the rate of `--no-prefetch` without sharing, and 0.62 times that of the defaults. Four hosts share a shot, so a
  group can save at most three quarters, and a first task's reads miss half the time and pay both hops. Hosts still relayed 2.5 MB per task, and the
  site used 92 ms of CPU per task against 37. A proof makes it read and hash a whole block for the first tile, which is the suspect, but that run
  has no profile. A tracker has not been built: it would need the same proofs, and a message to the site per read.
- **The roofline of one shot** is the hosts' CPU: 80 vCPUs at 1.0 to 1.3 s per task allow 62 to 79 tasks/s, of which the runs reach 62%. A miss
  costs the hosts' tunnels about three packets at each end.
- **A first task** makes about 750 misses in series. At the least round trip of 2 ms and with a second hop for a quarter, that is 1.9 s, and the median
  is 6.6 to 8.3 s. At 55 MB/s, the 0.9 GB that the first tasks need take 16 s.
- An owner that falsely claims to have waited, and answers probes at once, is not suspended for slow reads. It can delay a read, but not change it.
