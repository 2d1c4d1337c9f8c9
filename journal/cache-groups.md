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

So owners guess only while their site answers at once, and a host guesses through peers only after repeated misses. The two rules
were not measured separately on the slice. What remains is about 750 serial misses in a first task, and the hosts' CPU time.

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
| Groups of up to 96 | 32 | Each group fetches the assets once, but each member has two connections per peer |
| An owner's blocks in memory of their own | The disk cache | Serving needs neither the mount's loop nor its working set |

## Open

With forty shots, sharing made 37 tasks/s, against 29 without it and 59 with `--no-prefetch` alone. A tracker, or groups by shot,
may help there. In the first task the sites were mostly idle, so sending some misses straight to them may too.
