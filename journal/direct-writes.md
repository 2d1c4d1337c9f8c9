# What limits writes: the disk's segments, and compaction

All figures are from 18 cores of a 32-vCPU VM whose other cores were building and testing. Its disk is virtio with one
queue, under ext4 without a journal. Each figure is one run unless two are given; old and new builds ran back to back.

## Problem

The render wave stayed at 63 to 83% of a "disk limit" that itself varied between 0.75 and 2.3 GB/s, and no event loop was
saturated. `/sys/block/vda/stat` showed the disk 83 to 90% busy at only 750 to 800 MiB/s, with 14.5 MiB written per task:
12.3 by the stores, 1.8 by the hosts' disk caches while they fill, and 0.4 of logs and metadata.

The first guess was a rate limit in the hypervisor, because `fio` also reached 750 to 900 MiB/s. It was wrong: both wrote
from ordinary pages, and this device pays per physical segment.

| Four writers, each with `fdatasync`, MiB/s | New blocks | Overwriting |
|---|---|---|
| Direct, 1 MiB from 4 KiB pages | 784, 696 | 971, 867 |
| **Direct, 1 MiB from a huge page** | 1,278, 1,291 | 1,868, 1,879 |
| The same after `fallocate` | 1,245, 1,147 | |
| The same with 256 KiB, and with 4 MiB | 793, 867; 1,386, 1,491 | |
| Buffered, 1 MiB unaligned (large folios) | 963, 1,127 | 1,443, 1,769 |

So the roofline is about 100 tasks/s while the logs grow, and 145 once they recycle. The device serves requests in order:
beside a stream, a 4 KiB write and flush took 5 ms. Each further round trip to it, such as an inode write, costs as much.

| 8 KiB and a flush, three writers at once, every 2 ms | Median, µs |
|---|---|
| Worker thread, buffered (before) | 723, 765 |
| Worker thread, direct | 606, 634 |
| On the loop, direct; a stalled disk would stop heartbeats | 437, 417 |
| **io_uring, direct, `RWF_DSYNC`** | 423, 421 |
| The same, polling for the completion | 406, 377 |

`runtime.md` had found no gain in io_uring. That was a buffered write linked to a sync, which both run on a kernel thread.

## Changes

**Direct writes from huge pages through io_uring**, for the Raft log, standby copies and the hosts' disk caches. Standby
copies have their own stream and segment. Before, a batch wrote its direct part, then its buffered part, then flushed;
now the two standby copies form a put's quorum without waiting for the page cache. A direct write repeats the last partial
page, so records stay unaligned. The three parts were measured apart only in the tables above.

| | Before | After |
|---|---|---|
| Render wave of 6 s: tasks/s, CPU per task | 51.4, 156 ms | 67.9, 137 ms |
| NBD 4 KiB at depth 1: median latency | 2.87 ms | 2.34 ms |
| NBD 4 KiB at 8 x 32, per second | 22.4k | 25.2k |
| NBD 1 MiB at depth 1 and 16, per second | 92, 259 | 108, 278 |

A ring's write can outlive a killed process, unlike a worker's, and could land on a record that the next process has
acknowledged. The ring therefore holds a lock on the data directory, for which the next process waits.

**Compaction from the index.** No earlier wave had run long enough to free a frame, which takes about 12 s. In one of
35 s, the disk fell from 1,050 to 350 MiB/s after 18 s. Each segment of dead frames was pinned by a few log lines, and
compaction read all 32 MiB of it to find them, 4.8 MiB per task. Freed segments then exceeded the spares that were kept,
so 11 GiB were discarded and allocated again. Now the index lists each segment's records, 512 to a key; a busy log copies
every segment with under 2% of live data in one step; and it keeps about 12 s of puts as spares.

| Wave of 32 to 35 s | Tasks/s | Read per task | Discarded | Disk, once it recycles |
|---|---|---|---|---|
| Before | 64.8 | 4,868 KiB | 11,056 MiB | 340 to 460 MiB/s |
| After | 92.0 | 7 KiB | 193 MiB | 1,200 to 1,380 MiB/s |

Hopping from header to header (reasoned) would need no index, but 128 serial reads per segment at 5 ms each are too slow.

**The gateway's cache copy** ran between the put and the commit, 1.4 ms for 1 MiB in a scheduler trace. It now runs while
the stores write. With that, standby copies sent first, and the leader sending before it submits its own write, 1 MiB at
depth 1 went from 114 to 129/s, and the median of 4 KiB from 2.70 to 2.57 ms.

**The witness record** was replaced 20 times a second on each busy gateway: five flushes and a discard each, which the
trace showed in the middle of commits. It is now overwritten in place, in two files. Its gain was not measured by itself.

All of these together with the event loop on epoll (`runtime.md`), against the build before, in turns:

| | Before | After |
|---|---|---|
| Wave of 6 s, tasks/s | 51.4, 55.1, 50.7 | 73.9, 86.5, 82.7 |
| CPU per task, ms | 157, 147, 150 | 121, 99, 109 |
| Wave of 25 s, tasks/s and CPU per task | 59.9, 129 ms | 90.8, 97 ms |

The disk is about 90% busy at 1,050 to 1,350 MiB/s. Once it recycles, that is still a quarter below the overwriting
roofline, probably because a write averages 450 KiB and a task causes 20 to 26 flushes.

## One shard

75k commits/s was the disk's limit, not the shard's: each 4 KiB write is 12.2 KiB on the one disk, which was 85% busy at
909 MiB/s. 150k/s would need 1.8 GB/s. With the data on tmpfs, six gateways reached 115k/s, limited by the stores' fresh
memory, and each meta server's loop was about 37% busy. That is 3.2 µs per commit, a quarter of it in cache misses on the
record cache's index and on a chunk's extents, so a shard should reach about 300k/s (extrapolated).

## Tried without gain

| Experiment | Result |
|---|---|
| More and smaller objects for small writes: 4 of 256 KiB, 8 of 128 KiB, 16 of 64 KiB in flight, against 2 of 1 MiB | 24.3k, 22.8k, 24.1k against 24.7k/s at 8 x 32, at up to 50% more CPU. The limit of 2 was not the cause of the loss against `baseline` |
| Turns of 32 KiB in `rowan nbd` instead of 1 MiB, so that a deep queue does not move through the stages as one batch | 29.6k, 29.0k, 29.4k against 27.7k, 27.7k, 30.2k/s, with turns of 128 KiB in the gateway. With 4 objects of 256 KiB in flight too, 33k; that was left out, since it should make more objects under a farm's load, which was not measured |
| `MADV_POPULATE_WRITE` for cached writes, whose page faults are 31% of a gateway in a stream | 262, 334 against 416, 320 writes/s of 1 MiB |
| Huge pages for the whole heap, against the cache's page faults | The gateway's CPU per MiB rose from 3.7 to 8.5 ms. The guest returns free huge blocks to the host, which faults them in again page by page |

## Reasoned about, not built

- **Overlapped writes in one log.** ext4 serializes direct writes that extend a file, and smaller batches are slower here.
- **Skipping the inode write.** Without a journal, ext4 writes the inode for its new modification time even on
  `fdatasync`: 130 µs of each flush. Flushing the device through another, clean file would avoid it, but that relies on
  undocumented behaviour and loses data on a copy-on-write file system.
- **Splitting a 1 MiB write into pipelined pieces** overlaps at most 0.8 ms of sending with the disk, and adds flushes.
- **Small payloads inside the commit**, which takes the put (0.95 of 2.5 ms) off the critical path. The map could then
  name an object that no store has yet, so readers, sites, moves and `fsck` would need a second source of payload, and
  the leader would have to bound these bytes across all gateways. It is the largest gain that remains for single writes.
