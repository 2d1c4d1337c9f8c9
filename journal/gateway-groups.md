# Which gateways a host reads releases through

## Problem

With 6,400 hosts a tile took 14 ms in the median, and with a twentieth of the farm 8 ms. The gateways' counters show one difference:

| Commit 6f942216 | 6 gateways | 120 gateways |
|---|---|---|
| Reads of releases | 553,000 | 3,886,000 |
| Misses of the payload cache, per read | 0.13 | 0.39 |
| The sites' bytes per distinct byte | 0.38 | 0.95 |

A miss adds a hop to a store. The gateway then looks no faster than the saturated site, and the site keeps the read. Each host chose six gateways at random,
and hashed each MiB of a file to one of them. Hosts with different sets disagree, so a gateway fetched parts of most files, not a sixth of them.

## Options

`tools/farm_wave.py local` with 64 cold hosts, one site at 12 MB/s, 18 gateways and 7 stores at 6 MB/s each, about 100 MB of assets, and frames of 16 KiB. One run each, on a busy machine.

| | MB from the stores, per task | Their packets | First task, p50, s |
|---|---|---|---|
| Six random gateways | 10.0 | 694 | 20.9 |
| **Fixed groups of up to six** | 7.3 | 565 | 19.9 |
| Groups, and a gateway extends a short read to blocks of 128 KiB | 18.3 in the first 30 s | 1,132 | 94.5 |

The gateways' links bound the first two rows, so only their counts differ. With 36 gateways, fewer than two hosts each, groups changed nothing: 15.6 MB against 16.2.
The gain on the whole farm is not measured.

**Larger blocks were a wrong guess.** They should have cut the misses to a fifth. But they saturated the stores' links. The likely mechanism is that a slow gateway
passes its parts to the next one, so all gateways fetch all blocks and stay slow. A rule that multiplies the bytes of a cold read needs a signal of the stores' spare capacity.

**One server for consecutive reads of a file** was to save packets, because a connection that is idle for 40 ms acknowledges its last reply separately. With 24 hosts and
12 gateways, in two alternating pairs, a host sent 1,572 and 1,513 packets per task with it, and 1,529 and 1,551 without. It was not kept.
