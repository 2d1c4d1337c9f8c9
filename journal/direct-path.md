# Bulk data between hosts and stores

All figures are from the reference cluster of 23 VMs. Its speed varies by a factor of two with the machines that it gets and with
their neighbours, so only figures of one table compare. Single runs lasted 6 to 12 s.

## Problem

A frame crossed the four gateway machines four times, which bounded the wave at about 140 tasks/s. Short calls queued behind those
bytes in each pair's tunnel, whatever connection they used: a validation took 8 ms with one task per host, and 24 ms with 32. A
program with plain TCP then showed that the direct way is also the faster one. Medians on three hosts:

| One host sends | ms |
|---|---|
| 256 KiB to one gateway | 8.7, 8.0, 5.6 |
| A quarter of that to each of four gateways | 9.2, 6.3, 6.0 |
| Its 7 fragments to 7 stores, until 6 have answered | 5.9, 3.8, 2.5 |
| 1 MiB to one gateway; as fragments | 32, 18, 18; 16, 9, 5 |

## Options

| Option | Verdict |
|---|---|
| Gateways forward pieces as they arrive | Reasoned: it overlaps the third row with the first, and leaves the bound of 140. The direct path removes the first row. |
| Read a fresh frame from the writer's gateway | Reasoned: one crossing of four |
| Signed capabilities for puts, and signed receipts | Reasoned: while a capability lasts, its holder can replace an object that a snapshot already names, unless stores remember every id that they have seen. The quorum and epoch logic would run on hosts too. |
| **Uploads into the stores' memory, which the gateway's puts claim** | Built. `ReplicaWriter` stays on the gateway unchanged, no write needs cryptography, and a host needs no topology. It costs 7 more short messages per write. |
| Hosts that hedge and decode | Reasoned: decoding reads other ranges of an object, which may be another user's file |
| **Permits for exact ranges, and the gateway for everything else** | Built |

Checksums are bound to the object id, and parity covers them, so a host needs ids ahead of time. Those hold back the watermark.
They last 1.5 s, because `gc` waits for 3.

## What each change gained

| Tasks/s | 1 task per host | 8 | 32 |
|---|---|---|---|
| Before, without the validations under the directory's lock | 15.0 | 71 | 103 |
| The direct path, on other machines with a slow leader | 16.4 | 108 | 164 |

A packet trace then showed each put arriving 1.3 ms after its fragment, because it takes two hops. So the gateway sends the puts of a
stream's next write ahead. With one task per host, that took a write from 11.6 and 12.3 ms to 11.0 and 10.8, and the wave from 24.4
and 23.9 tasks/s to 25.8 and 27.0. With 8 tasks the noise hid it. The second build also fetched read-ahead by 1 MiB instead of 4.
That is under a tenth, so it was [deleted](busy-hosts.md) again.

On one 8-core VM, a mount's first stream ran at 0.5 GB/s and its second at 1.4, where faults of fresh pages were still the largest
cost. A stream through a large file now drops the blocks behind it. That was not measured by itself.

On one host, 200 MiB in writes of 1 MiB took 3.9 s instead of 4.6 s, and a cold read 0.75 s instead of 1.18 s.

## Mistakes

- **Hedges without a budget.** In the first waves on new VMs the stores stall, probably while their disks and memory are first
  touched. Most reads were then repeated through gateways: the stores sent 7.0 MiB per task instead of 4.3, and the wave ran at
  131 tasks/s instead of 207. Gateways had learned the same lesson (`scaling.md`).
- **64 objects on one group** filled stores of 64 MiB unevenly, and a test at 80% full got ENOSPC.
- **A failed upload counted as the gateway's failure**, so one badly connected host could have marked it unhealthy.
- **The permit secret came from OpenSSL**, on the argument that no decision depends on it. The simulator's trace hashes every
  message, so seeds stopped repeating.

## Tried without gain

| Experiment | Tasks/s |
|---|---|
| 4 commits in flight per gateway, as now; with 8 tasks per host, and with 32 | 103, 103; 110, 160 |
| Commits paced evenly, 2 per round trip | 96, 114; 92, 180 |
| 4 per round trip | 98, 137; 123 |
| 8 per round trip | 97, 122; 150 |
| Each commit sent at once | 79, 121; 139 |
| On other machines, with 8 tasks: BBR and receive buffers from 128 KiB, as the system has them | 151, 147, 147 |
| CUBIC | 150, 146, 124 |
| Receive buffers from 2 MiB; both | 154, 160, 133; 137, 142, 144 |

The first five rows mostly measure the leader's neighbours. In one slow wave its VM lost 2.5 of 4 cores to steal.

## What remains

A write of 256 KiB took 13 ms on the idle cluster, before puts were sent ahead. From packet traces and pings:

| Part | ms |
|---|---|
| Four round trips: host, stores, leader, followers | 7.2 |
| The store, from the put to its answer | 1.4 |
| The host, from one answer to the next request | 0.8 |
| The followers' flush, the wait for the sixth of seven stores, and wake-ups | The rest |

Only the round trips are large enough to matter. Sending the stores' answers to the leader would save half of one, and multiply the
leader's messages by seven. Replicating the commit beside the puts would save one, but a commit may name only durable payload (I2).

With 32 tasks per host, the stores' network is the limit. Plain TCP in the wave's pattern carried 2,320 MB/s in all, and a task needs
10.6 MB, so the roofline is about 220 tasks/s. Single runs on warm stores reached 222 to 244, and some runs only 130. In those, reads
were slow and moved to the gateways, which carry less. A window of 16 MiB for a mount's reads was added against that, but the slow
state did not occur in that comparison (244 and 226 without; 222 and 234 with), and it has occurred since. Its trigger is not known.

| Fault for 6 s of a wave of 12 s with 8 tasks per host; no error in either | Longest write, ms | Longest read, ms |
|---|---|---|
| One store is cut off | 145 | 442 |
| All hosts are cut off from all stores | 773 | 719 |

On one 8-core VM, a stream of 1 MiB writes gains only a tenth over release 0.1. A write takes 5.6 ms: the one disk is busy for 2.3 ms
with 30 requests, the mount's loop for 1.3 ms with copies and coding, and a write of 4 KiB takes 1.6 ms. 2.5 times the old rate
would be 2.7 ms, which is less than the disk and the commit together.

A first read of recoded data gets permits for objects that are gone, and so pays two more round trips before the gateway learns the
forwards. Volumes with copies do not upload, since a host would send every byte three times.
